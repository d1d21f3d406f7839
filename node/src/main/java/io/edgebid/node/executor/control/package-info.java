/** What a process and its node tell each other. */
package io.edgebid.node.executor.control;
