#include "daemon/node_name.h"

#include <fstream>

#include "base/in_quotes.h"
#include "config/replace_file.h"

namespace tenure {
namespace {

std::string read_name(const std::filesystem::path& file) {
  std::string name;
  std::getline(std::ifstream(file), name);
  return name;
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
    return replace_file(file, name + "\n", Outlasts::kAPowerLoss);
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
