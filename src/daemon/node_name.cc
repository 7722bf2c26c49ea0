#include "daemon/node_name.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "base/in_quotes.h"
#include "config/replace_file.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

// A copy of the note is another machine's. An image of the disk has other firmware under it, and a
// copy of the files has another folder.
std::string mark_of_this_machine(const std::filesystem::path& file) {
  struct statx folder{};
  statx(AT_FDCWD, file.parent_path().c_str(), 0, STATX_INO | STATX_BTIME, &folder);
  return fmt::format("{} {} {}.{}", first_line("/sys/class/dmi/id/product_uuid"), folder.stx_ino,
                     folder.stx_btime.tv_sec, folder.stx_btime.tv_nsec);
}

std::string read_name(const std::filesystem::path& file) {
  std::ifstream note(file);
  std::string name;
  std::string mark;
  std::getline(std::getline(note, name), mark);
  return mark == mark_of_this_machine(file) ? name : "";
}

}  // namespace

void keep_to_the_node_name(Env& env, const std::optional<std::string>& state_dir,
                           bool has_a_real_watchdog, NodeConfig& node) {
  if (!state_dir) {
    node.keep_node_name = [=](const std::string&) -> Result<> {
      if (!has_a_real_watchdog) return {};
      return failure("a node must remember its name through a crash: give tenured a --state-dir");
    };
    return;
  }
  const std::filesystem::path file = std::filesystem::path(*state_dir) / "node-name";
  node.keep_node_name = [=](const std::string& name) -> Result<> {
    if (read_name(file) == name) return {};
    std::error_code shows_in_the_write;
    create_directories(file.parent_path(), shows_in_the_write);
    return replace_file(file, fmt::format("{}\n{}\n", name, mark_of_this_machine(file)),
                        Outlasts::kAPowerLoss);
  };
  // A daemon that takes over has its name already.
  const std::string kept = node.succeeds ? "" : read_name(file);
  if (kept.empty() || kept == node.host_name) return;
  env.log(
      LogLevel::kWarning,
      fmt::format("joining as {}, and not as {}, since a cluster manager may fence this host by "
                  "that name. The new one counts once it has had its node lease again and left. "
                  "If it is no node any more, forget that lease and delete {}",
                  in_quotes(kept), in_quotes(node.host_name), file.string()));
  node.host_name = kept;
}

}  // namespace tenure
