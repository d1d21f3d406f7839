/** Answers a chat completion from whichever execution of the conversation's task is ready. */
package io.edgebid.gateway.chat;
