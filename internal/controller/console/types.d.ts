// The fields of the API's JSON types (package client) that the console reads.

interface Identity { name: string; role: string; tenant?: string }

interface ClusterStatus {
  blocked_tunnel_count?: number; blocked_tunnels?: { host: string; peer: string }[];
  replica: string; quorum: boolean; leader: string; version: number; feature_level: number; replicas: ReplicaStatus[];
  host_count: number; connected_host_count: number; pending_host_count: number;
  tenant_count: number; network_count: number; port_count: number; rule_count: number; restore_held?: boolean;
}

interface ReplicaStatus {
  name: string; api_address: string; role: string; detail?: string; relay?: boolean;
  version?: number; switch_count: number; software_version?: string;
}

interface PendingChange { version: number; age_ms: number; pending_host_count: number; pending_hosts: string[]; uncertain?: boolean }

interface PendingChangeList { items: PendingChange[]; local?: boolean }

interface LatencySample { time: string; change_count: number; p50_ms: number; p99_ms: number; max_ms: number }

interface HostStatus {
  name: string; rack?: string; tunnel_address: string; fenced: boolean; port_count: number;
  connected: boolean; applied_version: number | null; pending_version?: number; pending_ms?: number;
  reason?: string; detail?: string; replica?: string; software_version?: string; gateway?: boolean;
  draining?: boolean; unreachable_peers?: string[];
}

interface HostCounters { counters: Record<string, number>; drops: Record<string, number> }

interface Tenant { name: string; network_count: number; port_count: number; rule_count: number; version: number; quota: object; suspended?: boolean }

interface Network { name: string; cidr: string; id: number; version: number }

interface Port {
  name: string; network: string; host?: string; migration_host?: string;
  mac: string; ip: string; additional_ips?: string[]; groups?: string[]; disabled?: boolean;
  id: number; version: number; suspended?: boolean; tenant_suspended?: boolean;
  outside?: { status: string; address?: string; first_port?: number; last_port?: number };
}

interface PublicIP {
  name: string; address: string; pool: string; target?: Record<string, string>; disabled?: boolean;
  shared_usage?: { free_block_count: number; waiting_port_count: number };
}

interface AddressPool { name: string; cidr: string; usage: { allocated_count: number; quarantined_count: number; free_count: number } }

interface HostPort extends Port { tenant: string }

interface Rule {
  name: string; network: string; direction: string; priority: number; action: string;
  target_group?: string; remote_cidr?: string; remote_group?: string; remote_network?: number;
  protocol?: string; port_min?: number; port_max?: number; icmp_type?: number; icmp_code?: number;
}

interface Peering { a: string; b: string; a_id?: number; b_id?: number; state: string }

interface Route { name: string; network: string; destination_cidr: string; next_hop: { port?: string; virtual_ip?: string } }

interface VirtualIP { name: string; network: string; ip: string; ports: string[] }

interface Policy {
  tenant: Tenant; networks: Network[]; ports: Port[]; rules: Rule[]; peerings: Peering[];
  public_ips?: PublicIP[]; routes?: Route[]; virtual_ips?: VirtualIP[];
}

interface Trace { desired: TraceResult; source?: TraceResult; destination?: TraceResult; public_address?: string; gateways?: TraceResult[] }

interface TraceResult {
  host?: string; version?: number; verdict: string; reason?: string;
  destination_port?: string; route?: string; egress?: TraceRule; ingress?: TraceRule;
}

interface TraceRule { action: string; rule?: string; priority?: number; hidden?: boolean }

interface PortStatus {
  has_device: boolean | null; has_guest: boolean | null; sent_bytes: number; received_bytes: number;
  drops: Record<string, number>; problems: { reason: string; detail: string }[]; unlogged_packet_count?: number;
}

interface RuleHits { rule?: string; packet_count: number; byte_count: number; last_hit_time?: string }

interface NetworkRuleHits { items: RuleHits[]; default_denials: RuleHits; complete: boolean; unanswered_hosts?: string[]; time: string }

interface UsageBytes { internal_sent_bytes: number; outside_sent_bytes: number; outside_received_bytes: number }

interface Usage extends UsageBytes { id: number; name?: string; collection_interval_ms?: number }

interface UsageSample extends UsageBytes { start_time: string }

interface SearchResults { items: { kind: string; tenant?: string; name: string; match: string }[]; truncated?: boolean }

interface HistoryEntry {
  version: number; time: string; actor: string; operation_count: number; operations: { type: string; tenant?: string; name?: string }[];
}

interface Version extends HistoryEntry { changes: ResourceChange[]; next?: string }

interface ResourceChange { kind: string; tenant?: string; name: string; before: Record<string, unknown> | null; after: Record<string, unknown> | null }

interface AuthorityStatus {
  phase: string; authorities: { role: string; subject: string; sha256: string; expires_at: string }[];
  pending_replicas?: { name: string }[]; pending_hosts?: { name: string }[]; pending_host_count: number;
}

interface Enforcement { enforced: boolean; pending: { host: string; reason: string }[] }

// The console's own types.

type Content = Node | string;

type Severity = "ok" | "info" | "warning" | "error" | "neutral";

/** Maps each column's heading to the function that returns its cell. */
type Columns<Row> = Record<string, (row: Row) => Content>;

interface UsageSeries { field: keyof UsageBytes; label: string; severity: Severity }

type RuleContext = Pick<Policy, "networks" | "peerings" | "rules">;

/** name and partName are the second and the fourth component of the page's address. */
interface PageRequest { identity: Identity; name: string; partName: string; query: URLSearchParams; view: ViewState }

interface TableState { rowCount: number; filterText: string; redraw(): void }

/** What a page keeps across its refreshes. */
interface ViewState {
  tables: Record<string, TableState>;
  parts: Record<string, { isRunning: boolean; requestTime: number; answer?: { result: unknown } | { error: unknown } }>;
  /** Renders the page again from its last answers. */
  redraw(): void;
  /** Loads the page again at once. */
  refresh(): void;
}

/** Returns new nodes at each call. */
type PageRenderer = () => Content[];

type PageLoader = (request: PageRequest) => Promise<PageRenderer>;

type PartRenderer<Result> = (render: (result: Result) => Content) => Content;
