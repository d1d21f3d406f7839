/** Measures what real nodes spend their time on during a benchmark, and reads those samples back. */
package io.edgebid.lab.usage;
