/** Builds the JDK's ahead-of-time cache for nodes, from a training run of a small city on this host. */
package io.edgebid.lab.aot;
