/** Emulated link delay and network cuts, for a city that runs on few hosts or in the simulator. */
package io.edgebid.lab.emulation;
