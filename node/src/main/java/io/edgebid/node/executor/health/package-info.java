/** Decides whether a process is ready, and whether it has failed. */
package io.edgebid.node.executor.health;
