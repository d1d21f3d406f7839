package io.edgebid.node.config;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The values of the placeholders in a model's settings. Only a name in braces is a placeholder, so JSON and most shell
 * syntax need no escape.
 *
 * @param host a name or an address, without brackets
 * @param devices empty if the machine lists none. Each slot then counts as the device with its index
 */
public record Placeholders(String host, int port, List<Integer> slots, List<String> devices, long fencingToken) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\{[A-Za-z_][\\w-]*})}|\\{([A-Za-z_][\\w-]*)}");
    private static final Pattern HOST_IN_ADDRESS = Pattern.compile("(?<=//|@)\\{host}|\\{host}(?=:)");
    /** Other programs' variables: a shell's ${name}, curl's %{name} and Ruby's #{name}. */
    private static final String VARIABLE_PREFIXES = "$%#";

    /** Throws {@link IllegalArgumentException} if {@code template}, the value of {@code field}, cannot be expanded. */
    static void checkTemplate(String field, String template) {
        try {
            new Placeholders("", 0, List.of(), List.of(), 0).expandText(template);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(field + ": " + e.getMessage(), e);
        }
    }

    /** Also rejects the placeholders whose values differ between the tasks of one model server. */
    static void checkServerTemplate(String field, String template) {
        checkTemplate(field, template);
        for (MatchResult match : PLACEHOLDER.matcher(template).results().toList()) {
            if ("slots".equals(match.group(2)) || "fencing_token".equals(match.group(2))) {
                throw new IllegalArgumentException(
                        "%s: a server has no %s; it gets each task's value in its instructions"
                                .formatted(field, match.group()));
            }
        }
    }

    public Placeholders withHost(String newHost) {
        return new Placeholders(newHost, port, slots, devices, fencingToken);
    }

    public List<String> listDeviceIds() {
        return devices.isEmpty() ? slots.stream().map(String::valueOf).toList() : devices;
    }

    /** An IPv6 address gets brackets where it is part of a URL or is followed by a port. */
    public String expandText(String template) {
        String text = host.contains(":") ? HOST_IN_ADDRESS.matcher(template).replaceAll("[$0]") : template;
        return PLACEHOLDER.matcher(text).replaceAll(match -> Matcher.quoteReplacement(expandMatch(text, match)));
    }

    private static String joinValues(List<?> values) {
        return values.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    private String expandMatch(String text, MatchResult match) {
        if (match.group(1) != null) {
            return match.group(1);
        }
        return switch (match.group(2)) {
            case "host" -> host;
            case "port" -> Integer.toString(port);
            case "slots" -> joinValues(slots);
            case "devices" -> joinValues(listDeviceIds());
            case "fencing_token" -> Long.toString(fencingToken);
            default -> {
                if (match.start() > 0 && VARIABLE_PREFIXES.indexOf(text.charAt(match.start() - 1)) >= 0) {
                    yield match.group();
                }
                throw new IllegalArgumentException(
                        "unknown placeholder %1$s: expected {host}, {port}, {slots}, {devices} or {fencing_token}; write {%1$s} for the text %1$s"
                                .formatted(match.group()));
            }
        };
    }
}
