/** Executors, which run the tasks that a worker is assigned. */
package io.edgebid.node.executor;
