/** System calls, and what /proc says about processes. */
package io.edgebid.node.executor.linux;
