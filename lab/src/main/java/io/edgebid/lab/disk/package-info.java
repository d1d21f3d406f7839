/** A disk that injects faults, for the simulator and the tests of the log. */
package io.edgebid.lab.disk;
