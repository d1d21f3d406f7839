/** The city and the workload that a run replays. */
package io.edgebid.lab.scenario;
