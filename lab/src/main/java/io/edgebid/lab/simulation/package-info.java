/** Runs the production nodes of a whole city on virtual time, in one thread, deterministically from a seed. */
package io.edgebid.lab.simulation;
