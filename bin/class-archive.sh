# shellcheck shell=bash disable=SC2154
# Maintains the class data archive that shortens the start of client commands (journal/cli-startup.md).
# Uses the variables home, jdk_home, main_jar and java of bin/winnow.

# Leaves an empty archive on failure, so that the attempt is not repeated by every command.
create_class_archive() (
  directory=$(mktemp -d "$1.XXXXXX") || exit
  trap 'rm -rf "$directory"' EXIT
  "${java[@]}" -XX:DumpLoadedClassList="$directory/classes" com.bilwater.winnow.cli.StartupTraining "$directory" &&
    "${java[@]}" -Xshare:dump -XX:+AOTClassLinking -XX:SharedClassListFile="$directory/classes" \
      -XX:SharedArchiveFile="$directory/dump" &&
    mv "$directory/dump" "$directory/archive"
  touch -r "$main_jar" "$directory/archive" && mv -f "$directory/archive" "$1"
)

# Adds the archive to the java command. It is current if it has the modification time of main_jar.
use_class_archive() {
  local archive=${XDG_CACHE_HOME:-${HOME:-/dev/null}/.cache}/winnow$home/${jdk_home##*/}.jsa
  [[ -f $home/pom.xml ]] && archive=$home/cli/target/${jdk_home##*/}.jsa
  if [[ $archive -ot $main_jar || $archive -nt $main_jar ]]; then
    { mkdir -p "${archive%/*}" && create_class_archive "$archive"; } </dev/null &>/dev/null || return 0
  fi
  if [[ -s $archive ]]; then
    # The JVM ignores an archive from another JDK build, but would say so on standard output.
    java+=("-XX:SharedArchiveFile=$archive" -Xlog:disable)
  fi
}
