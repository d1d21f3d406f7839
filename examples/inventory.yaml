# Three sites of three machines. docs/inventory.md describes every key.
version: 1
name: example

# To try a city without starting any process, replace process_executor with "simulate_tasks: true".
process_executor:
  models:
    counter:
      command: [python3, /opt/edgebid/examples/counter/task.py]
      endpoint: "http://{host}:{port}/"
      startup_timeout_s: 30
      heartbeat_timeout_s: 10
      probe: {url: "http://{host}:{port}/"}

sites:
  - id: harbor
    district: docks
    latitude: -37.82
    longitude: 144.94
    uplink_mbps: 4000
    machines:
      - {index: 0, host: harbor-0.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 1, host: harbor-1.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 2, host: harbor-2.example.net, accelerator_slots: 8, memory_mib: 131072}
  - id: stadium
    district: center
    latitude: -37.82
    longitude: 144.98
    uplink_mbps: 4000
    machines:
      - {index: 0, host: stadium-0.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 1, host: stadium-1.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 2, host: stadium-2.example.net, accelerator_slots: 8, memory_mib: 131072}
  - id: airport
    district: north
    latitude: -37.67
    longitude: 144.84
    uplink_mbps: 4000
    machines:
      - {index: 0, host: airport-0.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 1, host: airport-1.example.net, accelerator_slots: 8, memory_mib: 131072}
      - {index: 2, host: airport-2.example.net, accelerator_slots: 8, memory_mib: 131072}
