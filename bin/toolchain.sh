# shellcheck shell=bash
# Locates the JDK and Maven. Sourced by bin/edgebid, bin/test and .ci/run.

readonly JDK_VERSION=25
readonly MIN_MAVEN_VERSION=3.8
readonly USER_CACHE_DIRECTORY="${XDG_CACHE_HOME:-${HOME:-}/.cache}/edgebid"
# Where .ci/run installs a JDK.
readonly CACHED_JDK_PREFIX=$USER_CACHE_DIRECTORY/jdk

# The archive needs only java.
required_program=javac

exit_with_error() {
  printf 'edgebid: %s\n' "$1" >&2
  exit 1
}

# Exports JAVA_HOME as the first argument that is a JDK of the required version.
# Reads the release file, which is much faster than starting each JVM.
select_jdk() {
  local directory
  for directory in "$@"; do
    if [[ -x $directory/bin/$required_program ]] &&
      grep -qs "^JAVA_VERSION=\"${JDK_VERSION}[.\"-]" "$directory/release"; then
      export JAVA_HOME=$directory
      return 0
    fi
  done
  return 1
}

find_jdk() {
  select_jdk "${JAVA_HOME:-}" && return 0
  local java_path
  java_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  select_jdk "${java_path%/bin/java}" \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home ~/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    ~/.sdkman/candidates/java/* ~/.jdks/* "${CONDA_PREFIX:-}/lib/jvm" "$CACHED_JDK_PREFIX/lib/jvm"
}

# Succeeds if this machine's apt offers package $1 in at least version $2, which depends on the distribution's release.
is_offered_by_apt() {
  local version
  version=$(LC_ALL=C apt-cache policy "$1" 2>/dev/null | sed -n 's/^ *Candidate: \([0-9]\)/\1/p') || return 1
  [[ -n $version ]] && dpkg --compare-versions "$version" ge "$2"
}

require_jdk() {
  find_jdk && return 0
  local hints="  unpack one from https://adoptium.net/temurin/releases/?version=$JDK_VERSION into ~/.jdks/"
  if is_offered_by_apt "openjdk-$JDK_VERSION-jdk-headless" "$JDK_VERSION~"; then
    hints+=$'\n'"  or run: sudo apt install openjdk-$JDK_VERSION-jdk-headless"
  fi
  if command -v micromamba >/dev/null; then
    hints+=$'\n'"  or run: micromamba create -y -p $CACHED_JDK_PREFIX -c conda-forge openjdk=$JDK_VERSION"
  fi
  exit_with_error "found no JDK $JDK_VERSION in JAVA_HOME, on PATH or in the usual directories. Set JAVA_HOME to one, or
$hints"
}

require_maven() {
  command -v mvn >/dev/null && return 0
  local hints="  unpack it from https://maven.apache.org/download.cgi and add its bin/ to PATH"
  if is_offered_by_apt maven "$MIN_MAVEN_VERSION"; then
    hints+=$'\n'"  or run: sudo apt install maven"
  fi
  exit_with_error "building needs Maven $MIN_MAVEN_VERSION or later on PATH:
$hints"
}

# Run in the checkout's root. Maven's protobuf plugin keeps the classes of a removed message, which then do not compile.
delete_outdated_protobuf_classes() {
  local directory
  for directory in */target/generated-sources/protobuf; do
    if [[ -d $directory && -n $(find "${directory%%/*}/src/main" -path '*/protobuf*' -newer "$directory" -print -quit) ]]; then
      rm -rf "$directory" "${directory%%/*}/target/protobuf-maven-plugin"
    fi
  done
}
