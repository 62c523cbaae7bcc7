// The fields of the API's JSON types (package client) that the console reads.

interface Identity { name: string; role: string; tenant?: string }

interface ClusterStatus {
  blocked_tunnel_count?: number; blocked_tunnels?: { host: string; peer: string }[];
  replica: string; quorum: boolean; leader: string; version: number; replicas: ReplicaStatus[];
  host_count: number; connected_host_count: number; pending_host_count: number;
  tenant_count: number; network_count: number; port_count: number; rule_count: number; restore_held?: boolean;
}

interface ReplicaStatus {
  name: string; api_address: string; role: string; detail?: string;
  version?: number; switch_count: number; software_version?: string;
}

interface PendingChange { version: number; age_ms: number; pending_host_count: number; pending_hosts: string[]; uncertain?: boolean }

interface PendingChangeList { items: PendingChange[]; local?: boolean }

interface LatencySample { time: string; change_count: number; p50_ms: number; p99_ms: number; max_ms: number }

interface HostStatus {
  name: string; rack?: string; tunnel_address: string; fenced: boolean; port_count: number;
  connected: boolean; applied_version: number | null; pending_version?: number; pending_ms?: number;
  reason?: string; detail?: string; replica?: string; software_version?: string; gateway?: boolean;
}

interface HostCounters { counters: Record<string, number>; drops: Record<string, number> }

interface Tenant { name: string; network_count: number; port_count: number; rule_count: number; version: number }

interface Network { name: string; cidr: string; id: number }

interface Port {
  name: string; network: string; host?: string; migration_host?: string;
  mac: string; ip: string; additional_ips?: string[]; groups?: string[]; disabled?: boolean;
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

// The console's own types.

type Content = Node | string;

type Severity = "ok" | "info" | "warning" | "error" | "neutral";

/** Maps each column's heading to the function that returns its cell. */
type Columns<Row> = Record<string, (row: Row) => Content>;

interface PageRequest { identity: Identity; name: string; query: URLSearchParams; view: ViewState }

/** What a page keeps across its refreshes. */
interface ViewState { tables: Record<string, { rowCount: number; filterText: string }>; counters?: HostCounters | string }

interface ConsolePage { render(request: PageRequest): Promise<Content[]>; isStatic?: boolean }
