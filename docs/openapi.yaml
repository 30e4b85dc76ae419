openapi: 3.1.0
info:
  title: Penstock HTTP API
  version: 0.5.0
  description: >-
    Every server answers every call. After 429, 503 or no answer, send the same request again, to any server.
    x-permission is what a token needs: viewers have read, producers produce, operators read and change, and admins all.
    api.md gives the meaning of each property.
security:
  - token: []
paths:
  /v1/ingestors/{id}/records:
    post:
      operationId: postRecords
      summary: Append records, and answer once they are durable
      x-permission: produce
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/receipts"}
        - {$ref: "#/components/parameters/producerId"}
        - {$ref: "#/components/parameters/sequence"}
      requestBody:
        required: true
        content:
          application/x-ndjson: {}
          application/json: {schema: {type: array, items: {type: object}}}
          text/csv: {}
          application/vnd.penstock.batch: {}
          application/avro: {}
          text/plain: {}
      responses:
        "200": {$ref: "#/components/responses/Accepted"}
        default: {$ref: "#/components/responses/Problem"}
  /write:
    post:
      operationId: postInflux1Records
      summary: Append line protocol as an InfluxDB client does; the token may also be sent as Token or as a Basic password
      x-permission: produce
      parameters:
        - {name: db, in: query, required: true, description: The ingestor's id, schema: {type: string}}
        - {name: precision, in: query, schema: {type: string, enum: [h, m, s, ms, us, u, ns, n]}}
      requestBody:
        required: true
        content:
          text/plain: {}
      responses:
        "204": {description: The records are durable}
        default: {description: A JSON problem whose error and message repeat its detail}
  /api/v2/write:
    post:
      operationId: postInflux2Records
      summary: Append line protocol as an InfluxDB client does; the token may also be sent as Token or as a Basic password
      x-permission: produce
      parameters:
        - {name: bucket, in: query, required: true, description: The ingestor's id, schema: {type: string}}
        - {name: precision, in: query, schema: {type: string, enum: [h, m, s, ms, us, u, ns, n]}}
      requestBody:
        required: true
        content:
          text/plain: {}
      responses:
        "204": {description: The records are durable}
        default: {description: A JSON problem whose error and message repeat its detail}
  /ping:
    get:
      operationId: getInfluxPing
      summary: Answer an InfluxDB client's probe
      security: []
      responses:
        "204": {description: The server is running}
  /v1/changes:
    post:
      operationId: postChange
      summary: Plan or commit a change
      description: A dry run needs only the permission to read.
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/dryRun"}
        - {$ref: "#/components/parameters/planHash"}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        "202": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listChanges
      summary: List changes, newest first
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/before"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/pipeline"}
        - {name: node, in: query, schema: {type: array, items: {type: string}}}
        - {name: search, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/changes/{id}:
    get:
      operationId: getChange
      summary: Get a change
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/previews:
    post:
      operationId: previewChange
      summary: Run a change over recent records, with no side effect
      x-permission: read
      parameters:
        - {name: timeoutMillis, in: query, schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ChangeRequest"}}
      responses:
        "200": {$ref: "#/components/responses/Preview"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/graph:
    get:
      operationId: getGraph
      summary: Get the graph
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/atRevision"}
        - {$ref: "#/components/parameters/pipeline"}
      responses:
        "200": {$ref: "#/components/responses/Graph"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/graph/file:
    get:
      operationId: getGraphFile
      summary: Get the graph as YAML
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/atRevision"}
        - {$ref: "#/components/parameters/pipeline"}
      responses:
        "200": {$ref: "#/components/responses/Yaml"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/graph/draft:
    post:
      operationId: draftChange
      summary: Turn a graph file into operations
      x-permission: read
      parameters:
        - {name: baseRevision, in: query, schema: {type: integer}}
        - {$ref: "#/components/parameters/pipeline"}
      requestBody:
        required: true
        content:
          application/yaml: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Draft"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions/{revision}:
    get:
      operationId: getRevision
      summary: Get the change that created a revision
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/revision"}
      responses:
        "200": {$ref: "#/components/responses/Change"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions/{revision}/rollback:
    get:
      operationId: draftRollback
      summary: Draft a change that restores a revision
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/revision"}
      responses:
        "200": {$ref: "#/components/responses/Draft"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions/{revision}/revert:
    get:
      operationId: draftRevert
      summary: Draft a change that undoes a revision
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/revision"}
      responses:
        "200": {$ref: "#/components/responses/Draft"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables:
    put:
      operationId: putTable
      summary: Upload a lookup table
      x-permission: change
      requestBody:
        required: true
        content:
          text/csv: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/identity:
    get:
      operationId: getIdentity
      summary: Get the name, role and scopes of the caller's token
      x-permission: read
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Get the leader, the revision and the servers
      x-permission: read
      responses:
        "200": {$ref: "#/components/responses/Cluster"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Get the cluster and the status of its nodes
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/pipeline"}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}:
    get:
      operationId: getNode
      summary: Get the status of a node
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Node"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/tap:
    get:
      operationId: tapNode
      summary: Sample the output of a node
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/after"}
        - {$ref: "#/components/parameters/limit"}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/RecordPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/metrics:
    get:
      operationId: getNodeMetrics
      summary: Get the recent rates, backlog and latency of a node
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 86400, default: 3600}}
      responses:
        "200": {$ref: "#/components/responses/Series"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/actions:
    get:
      operationId: listActions
      summary: List recent repairs and commands on servers
      x-permission: read
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 2000, default: 100}}
      responses:
        "200": {$ref: "#/components/responses/Audit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/dead-letters:
    get:
      operationId: listDeadLetters
      summary: Get a page of dead letters
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/node"}
        - {$ref: "#/components/parameters/after"}
        - {name: latest, in: query, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/RecordPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/backlog:
    get:
      operationId: getBacklog
      summary: Get the backlog of an emitter
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/backlog/redirect:
    post:
      operationId: redirectBacklog
      summary: Deliver the backlog to another destination
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, revision: {type: integer}, destinations: {type: array, items: {type: string}}, beforeRevision: {type: integer}, sink: {type: object}, allowReorder: {type: boolean}, idSuffix: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/backlog/reprocess:
    post:
      operationId: reprocessBacklog
      summary: Process the backlog under the current revision
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, revision: {type: integer}, destinations: {type: array, items: {type: string}}, beforeRevision: {type: integer}, allowReorder: {type: boolean}, allowMixedRevisions: {type: boolean}, idSuffix: {type: string}, inputSuffixes: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/backlog/discard:
    post:
      operationId: discardBacklog
      summary: Discard the backlog
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, revision: {type: integer}, destinations: {type: array, items: {type: string}}, beforeRevision: {type: integer}, all: {type: boolean}, end: {type: string}, dropRecords: {type: boolean}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/pause:
    post:
      operationId: pauseEmitter
      summary: Pause an emitter
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/resume:
    post:
      operationId: resumeEmitter
      summary: Resume an emitter
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replays:
    get:
      operationId: listReplays
      summary: List the recent replays
      x-permission: read
      parameters:
        - {name: node, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: startReplay
      summary: Start a replay in the cluster
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/dryRun"}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ReplayJobRequest"}}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replays/{id}:
    get:
      operationId: getReplay
      summary: Get the progress of a replay
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/id"}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replays/{id}/cancel:
    post:
      operationId: cancelReplay
      summary: Cancel a replay
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replays/{id}/resume:
    post:
      operationId: resumeReplay
      summary: Continue a replay that has failed or is cancelled
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/replay:
    post:
      operationId: replayRecords
      summary: Run one step of a replay
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
        - {$ref: "#/components/parameters/dryRun"}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/ReplayRequest"}}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/dead-letters/replay:
    post:
      operationId: replayDeadLetters
      summary: Replay a page of dead letters
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, after: {type: string}, idSuffix: {type: string}, inputSuffixes: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Report"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/dead-letters/purge:
    post:
      operationId: purgeDeadLetters
      summary: Delete dead letters
      x-permission: change
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, before: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers/{name}/drain:
    post:
      operationId: drainServer
      summary: Start moving everything off a server
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/name"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers/{name}/undrain:
    post:
      operationId: undrainServer
      summary: Stop moving everything off a server
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/name"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers/{name}/decommission:
    post:
      operationId: decommissionServer
      summary: Forget a drained and stopped server
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/name"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/servers/{name}/declare-lost:
    post:
      operationId: declareServerLost
      summary: Let logs recover without a stopped server
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/name"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/move:
    post:
      operationId: movePrimary
      summary: Move a primary
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {id: {type: string}, server: {type: string}, instance: {type: integer}}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{id}/abandon-source:
    post:
      operationId: abandonSource
      summary: Forget a removed source that cannot finish
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/id"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/rebalance:
    post:
      operationId: rebalanceCluster
      summary: Even out the primaries
      x-permission: administer
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      summary: Commit the feature level of the release that all servers run
      x-permission: administer
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/revisions/{revision}/force-activation:
    post:
      operationId: forceActivation
      summary: Activate a revision although a partition is lost
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/revision"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List tokens
      x-permission: administer
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      summary: Create a token, and return its secret once
      x-permission: administer
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Token"}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/token-batches:
    post:
      operationId: createBoundTokens
      summary: Create one bound token for each value, and return their secrets once
      x-permission: administer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [role, bindField, values]
              properties:
                id: {type: string}
                role: {enum: [producer]}
                scopes: {type: array, items: {type: string}}
                expiresAt: {type: string, format: date-time}
                bindField: {type: string}
                prefix: {type: string}
                values: {type: array, items: {type: string}}
      responses:
        "200":
          description: The name and the secret of each token, in the order of the values
          content: {application/json: {schema: {type: object, required: [tokens]}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/token-revocations:
    post:
      operationId: revokeTokens
      summary: Revoke those of the named tokens that exist
      x-permission: administer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [names]
              properties:
                id: {type: string}
                names: {type: array, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: Revoke a token
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/name"}
      requestBody: {$ref: "#/components/requestBodies/Command"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/admin-secrets:
    put:
      operationId: putAdminSecrets
      summary: Replace the secrets of the administrator token
      x-permission: administer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [secrets]
              properties:
                secrets: {type: array, minItems: 1, maxItems: 8, items: {type: string, minLength: 16, maxLength: 256}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/certificates:
    get:
      operationId: getCertificates
      summary: Show the answering server's certificate, and what it trusts
      x-permission: read
      responses:
        "200":
          description: SHA-256 fingerprints
          content:
            application/json:
              schema:
                type: object
                properties:
                  server: {type: string}
                  fingerprint: {type: string}
                  expires: {type: string, format: date-time}
                  authorities: {type: array, items: {type: string}}
                  revoked: {type: array, items: {type: string}}
                  error: {type: string}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: extendTrust
      summary: Trust further authorities, or revoke certificates
      x-permission: administer
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                authorities: {type: array, items: {type: string, description: PEM text}}
                revoke: {type: array, items: {type: string, pattern: "^[0-9a-f]{64}$"}}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    post:
      operationId: createBackup
      summary: Take a backup, and stream its archive
      x-permission: administer
      parameters:
        - {name: maxPause, in: query, schema: {type: string, default: 80ms}}
      responses:
        "200":
          description: The archive. If the backup fails later, its last frame has the cause
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restore:
    post:
      operationId: restoreBackup
      summary: Load an archive into a cluster without revisions
      x-permission: administer
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The backup's revision and time, and the records that each ingestor had accepted
          content:
            application/json:
              schema:
                type: object
                properties:
                  revision: {type: integer}
                  time: {type: string, format: date-time}
                  ingestors:
                    type: array
                    items: {type: object, properties: {id: {type: string}, records: {type: integer}, nextIds: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: listAuditRecords
      summary: List administrative actions, newest first
      x-permission: administer
      parameters:
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200": {$ref: "#/components/responses/Audit"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/delays:
    get:
      operationId: getDelays
      summary: List what has recently delayed records on this server
      x-permission: read
      parameters:
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: The latest delays first
          content:
            application/json:
              schema:
                type: object
                properties:
                  server: {type: string}
                  nowNanos: {type: integer}
                  delays:
                    type: array
                    items:
                      type: object
                      properties:
                        stage: {type: string}
                        subject: {type: string}
                        endNanos: {type: integer}
                        durationNanos: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get this server's Prometheus metrics
      x-permission: read
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      summary: Answer while the process serves
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Answer 200 while the server can serve
      security: []
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    id: {name: id, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    revision: {name: revision, in: path, required: true, schema: {type: integer}}
    atRevision: {name: revision, in: query, schema: {type: integer}}
    pipeline: {name: pipeline, in: query, schema: {type: array, items: {type: string}}}
    node: {name: node, in: query, required: true, schema: {type: string}}
    after: {name: after, in: query, schema: {type: string}}
    before: {name: before, in: query, schema: {type: integer}}
    limit: {name: limit, in: query, schema: {type: integer}}
    dryRun: {name: dryRun, in: query, schema: {type: boolean}}
    planHash: {name: planHash, in: query, schema: {type: string}}
    receipts: {name: receipts, in: query, schema: {type: boolean}}
    producerId: {name: Penstock-Producer-Id, in: header, schema: {type: string}}
    sequence: {name: Penstock-Sequence, in: header, schema: {type: integer}}
  requestBodies:
    Command:
      description: With an id, the repetitions of the request take effect at most once
      content: {application/json: {schema: {type: object, properties: {id: {type: string}}}}}
  responses:
    Problem:
      description: An error, whose detail names the cause
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Accepted:
      description: The records are durable
      content: {application/json: {schema: {$ref: "#/components/schemas/Accepted"}}}
    Change:
      description: The change; with 202 it is committed and not yet active
      content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
    History:
      description: A page of changes
      content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
    Preview:
      description: The effect on each sink
      content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
    Graph:
      description: The pipelines of a revision
      content: {application/json: {schema: {$ref: "#/components/schemas/Graph"}}}
    Draft:
      description: Operations for a change request
      content: {application/json: {schema: {$ref: "#/components/schemas/Draft"}}}
    Table:
      description: The hash that names the table
      content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
    Cluster:
      description: The cluster
      content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
    Status:
      description: The cluster and its nodes
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Node:
      description: The node
      content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}
    RecordPage:
      description: A page of records
      content: {application/json: {schema: {$ref: "#/components/schemas/RecordPage"}}}
    Committed:
      description: The command is committed
      content: {application/json: {schema: {$ref: "#/components/schemas/Committed"}}}
    Tokens:
      description: The tokens
      content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}
    Token:
      description: The token
      content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
    Audit:
      description: The audit records
      content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
    Series:
      description: The parallel arrays of times and values that api.md describes
      content: {application/json: {schema: {type: object, required: [stepSeconds, times]}}}
    Report:
      description: The document that repair.md describes for this call
      content: {application/json: {schema: {type: object}}}
    Yaml:
      description: A graph file
      content: {application/yaml: {schema: {type: string}}}
    Text:
      description: Plain text
      content: {text/plain: {schema: {type: string}}}
  schemas:
    Definition: {type: object, description: "A node, as $defs/node in graph.schema.json defines it"}
    Problem:
      type: object
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        problems: {type: array, items: {$ref: "#/components/schemas/NodeProblem"}}
    NodeProblem:
      type: object
      properties:
        node: {type: string}
        property: {type: string}
        message: {type: string}
        line: {type: integer}
    Accepted:
      type: object
      properties:
        accepted: {type: integer}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        deadLetters:
          description: The records that a forced change made invalid after the verdict. Absent if there are none.
          type: array
          items:
            type: object
            properties:
              index: {type: integer}
              id: {type: string}
              error: {type: string}
    Receipt:
      type: object
      properties:
        id: {type: string}
        revision: {type: integer}
    ChangeRequest:
      type: object
      required: [operations]
      properties:
        id: {type: string, description: Required except in a dry run or a preview}
        message: {type: string}
        baseRevision: {type: integer}
        dependsOn: {type: array, items: {type: string}}
        planHash: {type: string}
        resetState: {type: boolean}
        keepWindows: {type: boolean}
        redirectBacklog: {type: boolean}
        allowReorder: {type: boolean}
        allowKeyMoves: {type: boolean}
        guard: {type: object, required: [duration], properties: {duration: {type: string}, maxOutputDrop: {type: number, minimum: 0, maximum: 1, default: 0.2}}}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
    Operation:
      type: object
      required: [op, node]
      properties:
        op: {enum: [put, delete]}
        node: {type: string}
        definition: {$ref: "#/components/schemas/Definition"}
        resetState: {type: boolean}
        renamedFrom: {type: string}
    Draft:
      type: object
      properties:
        message: {type: string}
        baseRevision: {type: integer}
        dependsOn: {type: array, items: {type: string}}
        lines: {type: object, additionalProperties: {type: integer}}
        operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}
    Change:
      type: object
      properties:
        id: {type: string}
        state: {enum: [planned, preparing, refused, committed, active, retired]}
        revision: {type: integer}
        author: {type: string}
        message: {type: string}
        planHash: {type: string}
        submittedAt: {type: string, format: date-time}
        committedAt: {type: string, format: date-time}
        activeAt: {type: string, format: date-time}
        discards: {type: array, items: {$ref: "#/components/schemas/Discard"}}
        warnings: {description: Only in a dry run., type: array, items: {type: string}}
        instances: {type: array, items: {type: object, properties: {node: {type: string}, before: {type: integer}, after: {type: integer}, reason: {type: string}}}}
        deletedHistories: {type: array, items: {type: string}}
        keyMoves: {type: array, items: {type: object, properties: {from: {type: string}, to: {type: string}}}}
        windows: {type: array, items: {$ref: "#/components/schemas/OpenWindows"}}
        scope: {$ref: "#/components/schemas/Scope"}
        diff: {type: array, items: {$ref: "#/components/schemas/NodeDiff"}}
        maxPauseMillis: {type: number}
        guard: {$ref: "#/components/schemas/Guard"}
        waitingMillis: {type: number}
        gateTimes: {type: array, items: {$ref: "#/components/schemas/GateTimes"}}
    Guard:
      type: object
      required: [state, duration, maxOutputDrop, records, emitters]
      properties:
        state: {enum: [watching, passed, reverted, failed]}
        duration: {type: string}
        maxOutputDrop: {type: number}
        reason: {type: string}
        endsAt: {type: string, format: date-time}
        revertRevision: {type: integer}
        records: {type: integer}
        emitters: {type: array, items: {type: object, properties: {node: {type: string}, expectedOutputs: {type: integer}, outputs: {type: integer}}}}
    Discard:
      type: object
      properties:
        node: {type: string}
        state: {type: array, items: {type: string}}
        reason: {enum: [nodeRemoved, nodeReplaced, stepRemoved, reset]}
        keys: {type: integer}
    OpenWindows:
      type: object
      properties:
        node: {type: string}
        effect: {enum: [split, reroute, keep, drain, hold]}
        estimatedWaitMillis: {type: integer}
        waitMillis: {type: number}
        emitters: {type: array, items: {type: string}}
        count: {type: integer}
    Scope:
      type: object
      properties:
        gates: {type: array, items: {$ref: "#/components/schemas/Gate"}}
        pipelines: {type: array, items: {type: string}}
    Gate:
      type: object
      properties:
        node: {type: string}
        ingestors: {type: array, items: {type: string}}
    GateTimes:
      type: object
      properties:
        node: {type: string}
        partition: {type: integer}
        closedAt: {type: string, format: date-time}
        drainedAt: {type: string, format: date-time}
        reopenedAt: {type: string, format: date-time}
    NodeDiff:
      type: object
      properties:
        node: {type: string}
        action: {enum: [add, edit, replace, remove]}
        renamedFrom: {type: string}
        renamedTo: {type: string}
        resetState: {type: boolean}
        before: {$ref: "#/components/schemas/Definition"}
        after: {$ref: "#/components/schemas/Definition"}
    History:
      type: object
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    Preview:
      type: object
      properties:
        revision: {type: integer}
        complete: {type: boolean}
        notes: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}}
        refusals: {type: array, items: {type: string}}
        ingestors: {type: array, items: {type: object}}
        sinks: {type: array, items: {$ref: "#/components/schemas/SinkPreview"}}
        errors: {type: array, items: {type: object}}
        backlogs: {type: array, items: {type: object}}
        costs: {type: array, items: {type: object}}
    SinkPreview:
      type: object
      properties:
        node: {type: string}
        removed: {type: boolean}
        silenced: {type: boolean}
        largeDrop: {type: boolean}
        newIngestors: {type: array, items: {type: string}}
        before: {type: integer}
        after: {type: integer}
        added: {type: integer}
        dropped: {type: integer}
        changed: {type: integer}
        samples: {type: array, items: {type: object}}
    Graph:
      type: object
      properties:
        revision: {type: integer}
        pipelines: {type: object, additionalProperties: {$ref: "#/components/schemas/Pipeline"}}
    Pipeline:
      type: object
      properties:
        nodes: {type: object, additionalProperties: {$ref: "#/components/schemas/Definition"}}
    Table:
      type: object
      properties:
        table: {type: string}
        sizeBytes: {type: integer}
    Cluster:
      type: object
      properties:
        leader: {type: string}
        revision: {type: integer}
        featureLevel: {type: integer}
        servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
    Server:
      type: object
      properties:
        name: {type: string}
        roles: {type: array, items: {type: string}}
        state: {enum: [up, recovering, down]}
        version: {type: string}
        maxFeatureLevel: {type: integer}
        zone: {type: string}
        slow:
          type: object
          description: Present while the server is too slow to hold primaries.
          properties:
            cause: {enum: [cpu, disk, network]}
            detail: {type: string}
        draining: {type: boolean}
        drain: {type: object, properties: {state: {enum: [moving, blocked, done]}, detail: {type: string}}}
        lost: {type: boolean}
        primaryCount: {type: integer}
        replicaCount: {type: integer}
        addresses: {type: object, additionalProperties: {type: string}}
    Status:
      type: object
      properties:
        leader: {type: string}
        revision: {type: integer}
        featureLevel: {type: integer}
        servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
        unreachableServers: {type: array, items: {type: string}}
        pipelines:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              shardCores: {type: number}
              workerCores: {type: number}
              throttledRatio: {type: number}
              waitingRequests: {type: integer}
              stateBytes: {type: integer}
              tableBytes: {type: integer}
        shards:
          type: array
          items:
            type: object
            properties:
              server: {type: string}
              utilization: {type: number}
              longestCycleSeconds: {type: number}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Node:
      type: object
      properties:
        id: {type: string}
        kind: {enum: [ingestor, relay, junction, emitter]}
        removed: {type: boolean}
        instances: {type: array, items: {$ref: "#/components/schemas/Instance"}}
        backlogRecords: {type: integer}
        backlogBytes: {type: integer}
        backlogAgeSeconds: {type: number}
        backlogComplete: {type: boolean}
        secondsUntilFull: {type: integer}
        failureCount: {type: integer}
        deadLetterCount: {type: integer}
        duplicateCount: {type: integer}
        retention:
          description: Only for an ingestor.
          type: object
          properties:
            seconds: {type: number}
            reachSeconds: {type: number}
            complete: {type: boolean}
            sizeBytes: {type: integer}
            evictingServers: {type: array, items: {type: string}}
            backfillingServers: {type: array, items: {type: string}}
        reorderedCount: {type: integer}
        warning: {type: string}
        problem:
          description: Only in /v1/status.
          type: object
          properties:
            severity: {enum: [warning, error]}
            label: {type: string}
            detail: {type: string}
        error: {type: string}
        inputRecords: {type: integer}
        outputRecords: {type: integer}
        inputRecordsSinceOutput: {type: integer}
        inputRecordsPerSecond: {type: integer}
        outputRecordsPerSecond: {type: integer}
    Instance:
      type: object
      properties:
        primary: {type: string}
        replicas: {type: array, items: {type: string}}
        generation: {type: integer}
        waitingFor: {type: array, items: {type: string}}
    RecordPage:
      type: object
      properties:
        end: {type: string}
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: string}
    Record:
      type: object
      properties:
        id: {type: string}
        revision: {type: integer}
        node: {type: string}
        error: {type: string}
        data: {type: object}
    ReplayJobRequest:
      type: object
      required: [node]
      properties:
        node: {type: string}
        revision: {type: integer}
        id: {type: string}
        fromRevision: {type: integer}
        fromTime: {type: string, format: date-time}
        beforeRevision: {type: integer}
        allowPartial: {type: boolean}
        idSuffix: {type: string}
        inputSuffixes: {type: object, additionalProperties: {type: string}}
        recordsPerSecond: {type: integer}
        rebuildState: {type: boolean}
        warmUp: {type: string}
        installState: {type: boolean}
    ReplayRequest:
      type: object
      properties:
        revision: {type: integer}
        id: {type: string}
        fromRevision: {type: integer}
        fromTime: {type: string, format: date-time}
        beforeRevision: {type: integer}
        allowPartial: {type: boolean}
        idSuffix: {type: string}
        inputSuffixes: {type: object, additionalProperties: {type: string}}
        recordsPerSecond: {type: integer}
        next: {type: string}
    Committed:
      type: object
      properties:
        committed: {type: boolean}
    Tokens:
      type: object
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Token:
      type: object
      required: [name, role]
      properties:
        id: {type: string, writeOnly: true}
        name: {type: string}
        role: {enum: [viewer, producer, operator, admin]}
        scopes: {type: array, items: {type: string}}
        expiresAt: {type: string, format: date-time}
        bindField: {type: string}
        bindValue: {type: string}
        secret: {type: string, readOnly: true}
    Audit:
      type: object
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/AuditRecord"}}
    AuditRecord:
      type: object
      properties:
        time: {type: string, format: date-time}
        author: {type: string}
        action: {type: string}
