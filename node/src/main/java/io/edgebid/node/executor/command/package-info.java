/** One run of a command, from its launch to its stop. */
package io.edgebid.node.executor.command;
