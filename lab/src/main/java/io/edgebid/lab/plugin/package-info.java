/** What a benchmark adds to a real node: link emulation, the run record and the baseline policies. */
package io.edgebid.lab.plugin;
