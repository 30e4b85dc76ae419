// The documents of the HTTP API that the console reads, and the libraries that index.html loads.

declare const cytoscape: (options: import("cytoscape").CytoscapeOptions) => import("cytoscape").Core;
declare const dagre: typeof import("dagre");

declare const uPlot: typeof import("uplot");

interface JSON {
  rawJSON(text: string): object;
}

interface JsonSchema {
  $ref?: string;
  $defs?: Record<string, JsonSchema>;
  type?: string;
  description?: string;
  const?: unknown;
  enum?: unknown[];
  properties?: Record<string, JsonSchema>;
  additionalProperties?: JsonSchema | boolean;
  items?: JsonSchema;
  allOf?: JsonSchema[];
  anyOf?: JsonSchema[];
  if?: JsonSchema;
  then?: JsonSchema;
}

interface Identity {
  name: string;
  role: string;
  scopes: string[];
  server: string;
}

interface BacklogSegment {
  beforeRevision?: number;
  destination?: string;
  discarded: boolean;
  records: number;
}

interface Backlog {
  node: string;
  revision: number;
  removed: boolean;
  paused: boolean;
  complete: boolean;
  destination?: string;
  destinations: { destination: string; records: number; ageSeconds: number; error?: string }[];
  segments: BacklogSegment[];
  stateless?: boolean;
  canDropRecords?: boolean;
  /** Bounds a discard to the records that `segments` counts. */
  end: unknown;
}

interface Definition {
  kind: string;
  description?: string;
  inputs?: string[];
  steps?: Record<string, unknown>[];
}

interface GraphDocument {
  revision: number;
  pipelines: Record<string, { nodes: Record<string, Definition> }>;
}

interface NodeStatus {
  id: string;
  kind: string;
  removed: boolean;
  instances: { primary: string; replicas: string[]; generation: number; waitingFor: string[] }[];
  backlogRecords: number;
  backlogBytes: number;
  backlogAgeSeconds: number;
  backlogComplete: boolean;
  secondsUntilFull?: number;
  failureCount: number;
  deadLetterCount?: number;
  error?: string;
  duplicateCount: number;
  retention?: {
    seconds?: number;
    reachSeconds: number;
    complete: boolean;
    sizeBytes: number;
    backfillingServers: string[];
  };
  reorderedCount: number;
  problem?: Health;
  inputRecords: number;
  outputRecords: number;
  inputRecordsSinceOutput: number;
  inputRecordsPerSecond: number;
  outputRecordsPerSecond: number;
}

interface ServerStatus {
  name: string;
  roles: string[];
  state: string;
  zone: string;
  version: string;
  maxFeatureLevel: number;
  slow?: { cause: string; detail: string };
  draining: boolean;
  drain?: { state: string; detail: string };
  lost: boolean;
  primaryCount: number;
  replicaCount: number;
  addresses: Record<string, string>;
}

interface PipelineUsage {
  name: string;
  shardCores: number;
  workerCores: number;
  throttledRatio: number;
  waitingRequests: number;
  stateBytes: number;
  tableBytes: number;
}

interface StatusDocument {
  leader: string;
  featureLevel: number;
  pipelines: PipelineUsage[];
  shards: { server: string; utilization: number; longestCycleSeconds: number }[];
  revision: number;
  servers: ServerStatus[];
  unreachableServers: string[];
  nodes: NodeStatus[];
}

interface NodeDiff {
  node: string;
  action: string;
  resetState: boolean;
  renamedFrom?: string;
  renamedTo?: string;
  before?: Definition;
  after?: Definition;
}

interface GateTimes {
  node: string;
  partition: number;
  closedAt?: string;
  drainedAt?: string;
  reopenedAt?: string;
}

interface Change {
  id: string;
  state: string;
  revision: number;
  author: string;
  message: string;
  planHash: string;
  submittedAt?: string;
  committedAt?: string;
  activeAt?: string;
  diff: NodeDiff[];
  scope: { gates: { node: string; ingestors: string[] }[]; pipelines: string[] };
  gateTimes: GateTimes[];
  maxPauseMillis: number;
  guard?: Guard;
  waitingMillis?: number;
  discards: { node: string; state: string[]; reason: string; keys?: number }[];
  warnings?: string[];
  keyMoves: { from: string; to: string }[];
  instances: { node: string; before: number; after: number; reason?: string }[];
  windows: {
    node: string;
    effect: string;
    emitters: string[];
    count?: number;
    estimatedWaitMillis?: number;
    waitMillis?: number;
  }[];
}

interface SinkPreview {
  node: string;
  removed: boolean;
  silenced: boolean;
  before: number;
  after: number;
  added: number;
  dropped: number;
  changed: number;
  newIngestors: string[];
  samples: { id: string; before?: unknown; after?: unknown }[];
}

interface Preview {
  complete: boolean;
  notes: string[];
  warnings: string[];
  refusals: string[];
  ingestors: { node: string; records: number }[];
  sinks: SinkPreview[];
  costs?: {
    node: string;
    beforeSecondsPerRecord: number;
    afterSecondsPerRecord: number;
    requiredCores?: number;
  }[];
  errors: { node: string; before: number; after: number; samples: DeadLetter[] }[];
  backlogs: {
    node: string;
    records: number;
    ageSeconds: number;
    moved: boolean;
    redirected: boolean;
    destination?: string;
    error?: string;
  }[];
}

interface Problem {
  node: string;
  property: string;
  message: string;
  line?: number;
}

interface TapRecord {
  id: string;
  revision: number;
  data: unknown;
}

interface DeadLetter extends TapRecord {
  error: string;
}

interface Guard {
  state: string;
  duration: string;
  maxOutputDrop: number;
  reason?: string;
  endsAt?: string;
  revertRevision?: number;
  records?: number;
  emitters?: { node: string; expectedOutputs: number; outputs: number }[];
}

interface Replay {
  id: string;
  node: string;
  author: string;
  state: string;
  phase?: string;
  revision: number;
  fromRevision?: number;
  fromTime?: string;
  beforeRevision?: number;
  startedAt?: string;
  finishedAt?: string;
  records: number;
  warmUpRecords: number;
  remainingRecords: number;
  outputs: number;
  failures: number;
  failureSamples: { id: string; node: string; error: string }[];
  exact: boolean;
  notes: string[];
  error?: string;
}

interface OperatorAction {
  time: string;
  author: string;
  action: string;
}

type MetricName =
  | "inputRecordsPerSecond"
  | "outputRecordsPerSecond"
  | "failuresPerSecond"
  | "backlogRecords"
  | "backlogAgeSeconds"
  | "meanLatencySeconds"
  | "maxLatencySeconds";

type MetricSeries = { stepSeconds: number; times: number[] } & Record<MetricName, (number | null)[]>;

// The console's own model.

type Severity = "ok" | "warning" | "error";

interface Health {
  severity: Severity;
  label: string;
  detail: string;
  /** The node's generations and the graph's revision when the server reported the problem. */
  generations?: string;
  revision?: number;
}

/** A change that had a node in its scope. `time` is in epoch seconds. */
interface NodeChange {
  revision: number;
  message: string;
  author: string;
  committedAt: string;
  time: number;
  isEdit: boolean;
}

interface ChartDefinition {
  title: string;
  formatValue: (value: number) => string;
  lines: { metric: MetricName; label: string; color: string }[];
}

interface LocatedMessage {
  line: number;
  text: string;
}

interface Rates {
  input: number;
  output: number;
}

interface GraphNode {
  id: string;
  pipeline: string;
  name: string;
  definition: Definition;
  inputs: { id: string; route: string }[];
  consumerIds: string[];
}

/** A card on the canvas: one node, or a group that stands for `memberIds`. */
interface Vertex {
  id: string;
  memberIds: string[];
  group?: { hubId: string; label: string };
}

interface Edge {
  source: string;
  target: string;
  label: string;
}

type Child = Node | string | false | undefined;
