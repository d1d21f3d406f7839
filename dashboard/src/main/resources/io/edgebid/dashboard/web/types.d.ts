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

interface Run {
  name?: string;
  start_us: number;
  request_count: number;
  fault_count: number;
  placed_share: number;
  wait_ms: Percentiles;
  service_gap_ms: Percentiles;
  source_release_ms: Percentiles;
  time_to_ready_ms: Percentiles;
  requests_by_round_count: Record<string, number>;
  summary: string;
  violation_count: number;
  violations: { promise: string; rule: string; time_us: number; site: string; task?: string; message: string }[];
  sites: { location: SiteLocation; slot_count: number; peak_load: number }[];
  flows: Flow[];
  activity: Activity;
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
  shedding: boolean;
  draining: boolean;
  draining_machines: number[];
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

interface Entry {
  sequence: number;
  time_ms: number;
  origin: string;
  task: string;
  cause: string;
  from: string;
  to?: string;
  reason?: string;
}

interface CityView {
  name?: string;
  time_ms: number;
  sites: SiteView[];
  feed: { sequence: number; entries: Entry[]; new_moves: Route[]; activity: Activity; incomplete: boolean };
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
  required?: number;
  available?: number;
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
}

interface TaskStatus {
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
}
