/** What an execution needs before it can start: slots, a port, memory and its turn. */
package io.edgebid.node.executor.resource;
