/** Shows where the time of a run went: its limits, its phases, what the nodes were doing, and its tail. */
package io.edgebid.lab.profile;
