/** The run record: what clients, workers and ledgers saw during a run, in memory and as files. */
package io.edgebid.lab.record;
