// The JSON that the pages read, as written from the Java records of the same names.

type Tone = "neutral" | "good" | "info" | "warning" | "critical";

interface Point {
  x: number;
  y: number;
}

interface SiteLocation {
  id: string;
  district?: string;
  latitude?: number;
  longitude?: number;
}

interface Statistics {
  placed_count: number;
  refused_count: number;
  p50_ms: number;
  p99_ms: number;
  max_ms: number;
}

interface Activity {
  start_ms: number;
  bucket_ms: number;
  buckets: Statistics[];
  total: Statistics;
  wait_bins: { limit_ms: number; count: number }[];
  refusals_by_reason: Record<string, number>;
  service_gap_ms: Percentiles;
}

interface Flow {
  from: string;
  to: string;
  count: number;
}

interface Percentiles {
  count: number;
  p50: number;
  p99: number;
  max: number;
}

interface FaultMark {
  time_ms: number;
  event: {
    op: string;
    site?: string;
    machine?: number | string;
    disk?: string;
    sites?: string[];
    others?: string[];
    one_way?: boolean;
    from?: string;
    to?: string;
    rtt_ms?: number;
  };
  machines?: number[];
}

interface Run {
  name?: string;
  start_us: number;
  request_count: number;
  faults: FaultMark[];
  unanswered: { site: string; excused: boolean; count: number; first_ms: number; last_ms: number }[];
  unanswered_counts: number[];
  moves_by_cause: Record<string, number>;
  candidates_by_reason: Record<string, number>;
  wait_ms: Percentiles;
  service_gap_ms: Percentiles;
  source_release_ms: Percentiles;
  time_to_ready_ms: Percentiles;
  requests_by_round_count: Record<string, number>;
  summary: string;
  violation_count: number;
  violations: { promise: string; rule: string; time_us: number; site: string; task?: string; message: string }[];
  sites: { location: SiteLocation; slot_count: number; peak_load: number }[];
  site_summaries: SiteSummary[];
  flows: Flow[];
  activity: Activity;
}

interface SiteSummary {
  site: string;
  request_count: number;
  placed_count: number;
  refused_count: number;
  unknown_count: number;
  wait_ms: Percentiles;
  penalized_wait_ms: Percentiles;
  refusals_by_reason: Record<string, number>;
  candidates_by_reason: Record<string, number>;
  won_wait_ms: Percentiles;
}

interface Amounts {
  accelerator_slots: number;
  memory_mib: number;
  uplink_mbps: number;
}

interface SiteStatus {
  leader: number;
  voters: number[];
  capacity: Amounts;
  committed: Amounts;
  held: Amounts;
  machine_count: number;
  available_machine_count: number;
  pending_task_count: number;
  failing_task_count: number;
  unreachable_task_count: number;
  delayed_move_count: number;
  quarantined_machine_count: number;
  quarantined_slot_count: number;
  failure_tolerance: number;
  rack_tolerance?: number;
  shedding: boolean;
  draining: boolean;
  draining_machines: number[];
  failover_tables?: { origin: string; home: boolean; acting: boolean; witness_count: number }[];
}

interface SiteView {
  location: SiteLocation;
  status?: SiteStatus;
  offline: Amounts;
  status_age_ms: number;
  error?: { token_rejected: boolean; detail: string };
  event_age_ms: number;
}

interface Route {
  from: string;
  to: string;
}

interface Position {
  time_ms: number;
  sequence: number;
}

interface Entry {
  position: Position;
  origin: string;
  task: string;
  cause: string;
  from?: string;
  to?: string;
  reason?: string;
  phase?: string;
  service_gap_ms?: number;
}

interface Feed {
  sequence: number;
  entries: Entry[];
  older_count: number;
  new_moves: Route[];
  activity: Activity;
  peak_placed_count: number;
  incomplete: boolean;
}

interface CityView {
  name?: string;
  time_ms: number;
  sites: SiteView[];
  feed: Feed;
}

interface Offer {
  round: number;
  site: string;
  result: "won" | "lost" | "declined" | "no_reply" | "unrecognized";
  price?: number;
  reason?: string;
  rtt_ms: number;
  asked_ms: number;
  replied_ms?: number;
}

interface Candidate {
  site: string;
  reason: string;
  rtt_ms?: number;
  shortages?: Shortage[];
}

interface Shortage {
  required: number;
  available: number;
  unit: string;
  scope: string;
}

interface Move {
  cause: string;
  from_site?: string;
  latency_limit_ms: number;
  decision_ms: number;
  round_count: number;
  offers: Offer[];
  candidates: Candidate[];
}

interface TaskEvent {
  type: string;
  time: string;
  site?: string;
  machine?: number;
  fencing_token?: number;
  endpoint?: string;
  wait_ms?: number;
  reason?: string;
  move?: Move;
  detail?: string;
  failure_count?: number;
  delay?: string;
  forced?: boolean;
}

interface TaskStatus {
  id: string;
  state: string;
  site: string | null;
  machine: number | null;
  ready: boolean;
  not_ready_reason: string | null;
  host_unreachable_since: string | null;
  delay: string | null;
  delayed_move: string | null;
  move: { cause: string; site: string; machine: number; phase: string; forced: boolean } | null;
  failure_count: number;
  last_failure: string | null;
  checkpoint_error: string | null;
  kind: string | null;
  model: string;
  priority: number;
  accelerator_slots: number;
  memory_mib: number;
  uplink_mbps: number;
}

interface TaskView {
  origin: string;
  status?: TaskStatus;
  history: { events: TaskEvent[]; truncated: boolean };
}

interface TaskSearch {
  tasks: TaskView[];
  failed_sites: string[];
  partial_matches: { origin: string; id: string }[];
}

interface Machine {
  index: number;
  node: number;
  available: boolean;
  draining: boolean;
  accelerator_slots: number;
  memory_mib: number;
  free_accelerator_slots: number;
  free_memory_mib: number;
  quarantined: boolean;
  quarantined_slots?: number[];
  quarantine_reason?: string;
  devices?: { id: string; free_slots: number }[];
  models?: { model: string; loaded: boolean; devices?: string[] }[];
}

interface Excerpt<T> {
  items: T[];
  total_count: number;
}

interface SiteDetail {
  machines: Machine[];
  failing_tasks: Excerpt<TaskStatus>;
  unreachable_tasks: Excerpt<TaskStatus>;
  delayed_tasks: Excerpt<TaskStatus>;
  pending_tasks: Excerpt<TaskStatus>;
  guests: Excerpt<{ origin: string; task: string; model: string; machine: number; running: boolean }>;
}

interface ActionView {
  label: string;
  disabled_reason?: string;
}
