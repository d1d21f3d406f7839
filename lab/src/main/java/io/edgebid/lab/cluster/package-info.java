/** Generates a city's node directories, and starts, signals and stops its processes. */
package io.edgebid.lab.cluster;
