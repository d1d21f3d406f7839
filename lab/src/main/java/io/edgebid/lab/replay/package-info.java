/** Replays a scenario's workload against a city, on real or virtual time, and records the history. */
package io.edgebid.lab.replay;
