/** What a leader knows about other sites: how to reach them, their round trips and their load. */
package io.edgebid.core.peer;
