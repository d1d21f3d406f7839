# For docker-registry, from the project's root.
version: 0.1
storage: {filesystem: {rootdirectory: runs/registry}}
http: {addr: "127.0.0.1:5000"}
