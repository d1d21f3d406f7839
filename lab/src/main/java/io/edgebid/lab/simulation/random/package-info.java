/** Derives a small city, a workload and faults from a seed, simulates them and checks the result. */
package io.edgebid.lab.simulation.random;
