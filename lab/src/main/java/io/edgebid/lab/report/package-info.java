/** Computes the figures of a run and compares its placements with a central scheduler's. */
package io.edgebid.lab.report;
