# simulator-5: an emitter overtook the backlog of another that was redirected with it

The whole-cluster simulator found it, once it checked the order between emitters after a redirect. One change moved two emitters of a sink
with `redirectBacklog`. The one that receives all records sent new ones to the new sink before the other's backlog.

Such an emitter does not wait, because it has delivered every earlier record itself. After a redirect, those copies are at the former sink.

While a member of a shared sink has a redirected segment, the other members now take turns with it by key. The cost is that they wait for that backlog.
A first attempt also made the only redirected member wait. A paused emitter of the same records then stopped it, which `MovedEmitterTest` forbids.

Test: `SharedSinkTest.holdsAnEmitterOfAllRecordsBehindARedirectedBacklog`.
