/** Where tasks fail, and which machines and slots are to blame. */
package io.edgebid.core.health;
