/** Drives a scenario through the HTTP API of real nodes, on one host or several, and assembles the run record. */
package io.edgebid.lab.bench;
