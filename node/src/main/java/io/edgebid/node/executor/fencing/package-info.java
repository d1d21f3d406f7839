/** The kernel timer that kills all tasks before a lease ends. */
package io.edgebid.node.executor.fencing;
