/** Checks a run record against the five promises, without using any protocol code. */
package io.edgebid.lab.check;
