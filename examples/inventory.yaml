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

machine_types:
  # A machine whose tasks share GPUs lists its devices instead. See docs/devices.md.
  standard: {accelerator_slots: 8, memory_mib: 131072}

site_defaults:
  uplink_mbps: 4000
  machine_type: standard
  host: "{site}-{index}.example.net"
  machines: [{index: 0, count: 3}]

sites:
  - {id: harbor, district: docks, latitude: -37.82, longitude: 144.94}
  - {id: stadium, district: center, latitude: -37.82, longitude: 144.98}
  - id: airport
    district: north
    latitude: -37.67
    longitude: 144.84
    machines:
      - {index: 0, count: 2}
      - {index: 2, host: airport-hangar.example.net, memory_mib: 65536}
