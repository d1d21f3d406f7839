/** The entry point of a site's leader, which routes each input to the part that handles it. */
package io.edgebid.core.controller;
