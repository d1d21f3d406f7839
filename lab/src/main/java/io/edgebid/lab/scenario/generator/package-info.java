/** Generates scenarios of any size and shape from a seed. */
package io.edgebid.lab.scenario.generator;
