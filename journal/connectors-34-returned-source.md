# connectors-34: after a revert, an MQTT source dropped state changes as repetitions

**Found.** An independent test of the MQTT fixes moved a source to another ingestor, or edited its `identity`, and reverted that.

**Cause.** A hand-over skipped each hash that the successor had anywhere, so an older reading stayed the latest. Identities of former fields
became current again.

**Fix.** A hand-over appends the hashes in their order. A marker among the identities names their fields, and other fields clear them.

**Cost.** A publisher's repetition across an edit of `identity` and its revert gets a new id.

**Test.** `IdentityFilterTest.followsTheLatestContentOfASourceThatReturns` and `forgetsIdentitiesWhenTheirFieldsChange`.
