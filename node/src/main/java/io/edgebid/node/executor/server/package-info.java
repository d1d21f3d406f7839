/** Model servers, each of which runs many tasks in one process. */
package io.edgebid.node.executor.server;
