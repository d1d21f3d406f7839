version: 1
defaults:
  site: harbor
  kind: camera
  model: detector
  accelerator_slots: 1
  memory_mib: 256
  uplink_mbps: 4
  latency_limit_ms: 100
  # The frames come from the origin, so a host that cannot reach it has no input.
  on_origin_unreachable: return
  # The consumer's address.
  parameters: "127.0.0.1:7499"
tasks:
  - id: gate-7
  - id: gate-8
    memory_mib: 512
