# order-6: a safe redirect was refused beside an emitter with other keys

The script of review-1 showed it after the order check was added. An emitter's flow from a replaced ingestor counted as a successor that may have taken any key.

It no longer does if its filters and routes depend only on the key, and the change edited only ingestors. It costs nothing.

Test: `RedirectOrderTest.returnsBesideAnEmitterWithOtherKeysOfAReplacedIngestor`.
