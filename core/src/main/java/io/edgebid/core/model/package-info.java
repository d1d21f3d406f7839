/** The static city, resource amounts and protocol timing. */
package io.edgebid.core.model;
