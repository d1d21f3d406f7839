package io.edgebid.gateway.chat;

/**
 * All holders of one API key.
 *
 * @param digest of the key
 * @param maxTaskCount at this gateway, busy or idle
 */
public record ChatClient(String digest, int maxTaskCount) {
    /** Of a gateway without keys. Only the city's capacity bounds its tasks. */
    public static final ChatClient LOCAL = new ChatClient("", Integer.MAX_VALUE);

    private static final int LABEL_LENGTH = 12;

    String formatLabel() {
        return digest.substring(0, Math.min(digest.length(), LABEL_LENGTH));
    }
}
