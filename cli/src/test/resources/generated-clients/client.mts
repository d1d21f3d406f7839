// Submits through openapi-typescript's types. That it compiles is half of the test.
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";

declare const process: { argv: string[] };
const [baseUrl, token] = process.argv.slice(2);
const client = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });

// It has only the required fields.
const task: components["schemas"]["TaskSubmission"] = {
  id: "typescript-1",
  kind: "camera",
  model: "m",
  accelerator_slots: 1,
  memory_mib: 1,
  uplink_mbps: 1,
  latency_limit_ms: 5000,
  duration_s: 3600,
};
const params = { path: { id: task.id } };

const placed = await client.POST("/v1/tasks", { body: task });
const refused = await client.POST("/v1/tasks", { body: { ...task, id: "typescript-2", accelerator_slots: 64, priority: 9 } });
const duplicate = await client.POST("/v1/tasks", { body: task });
const status = await client.GET("/v1/tasks/{id}", { params });
await client.DELETE("/v1/tasks/{id}", { params });

console.log(placed.data?.outcome, refused.data?.reason, duplicate.error?.status, status.data?.priority);
