package io.edgebid.dashboard.view;

import java.util.List;

/**
 * The tasks that have one id, at most one for each origin, and the sites that could not be asked.
 *
 * @param partialMatches other tasks with a retained event, whose id contains that id
 */
public record TaskSearch(List<TaskView> tasks, List<String> failedSites, List<TaskKey> partialMatches) {}
