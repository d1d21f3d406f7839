/** The namespaces and the files of a task. */
package io.edgebid.node.executor.sandbox;
