/** The {@code edgebid} command line: argument parsing, output and exit codes. */
package io.edgebid.cli;
