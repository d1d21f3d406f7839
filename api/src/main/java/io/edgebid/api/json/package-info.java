/** Strict reading and writing of JSON and JSON Lines. */
package io.edgebid.api.json;
