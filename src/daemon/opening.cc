#include "daemon/opening.h"

#include <grp.h>
#include <unistd.h>

#include <cstring>

#include "base/in_quotes.h"
#include "daemon/restart/kept_settings.h"
#include "daemon/sessions/client_socket.h"
#include "images/renames.h"

namespace tenure {
namespace {

Result<int> listen_at(const std::string& socket, int inherited) {
  // If its file has been deleted, nobody could reach it.
  if (inherited >= 0 && access(socket.c_str(), F_OK) == 0) return inherited;
  if (inherited >= 0) close(inherited);
  asio::io_context io;
  return listen_unix(io, socket, 0660).map([](UnixAcceptor made) { return made.release(); });
}

// A socket that the last daemon passed on may have a group that the settings no longer name.
Result<> give_to_group(const std::string& socket, const std::optional<std::string>& name) {
  const group* const found = name ? getgrnam(name->c_str()) : nullptr;
  if (chown(socket.c_str(), -1, found != nullptr ? found->gr_gid : getegid()) != 0)
    return failure("cannot give {} to {}: {}", socket,
                   name ? "the group " + in_quotes(*name) : "the daemon's group",
                   std::strerror(errno));
  if (name && found == nullptr)
    return failure("cannot give {} to the group {}: there is no such group", socket,
                   in_quotes(*name));
  return {};
}

}  // namespace

Result<Opening::Outcome> Opening::run() const {
  const Result<int> listener = listen_at(socket, inherited_listener);
  if (!listener) return failure("{}", listener.error());
  prepare_listener(*listener);
  Outcome outcome{*listener};
  for (const Result<>& setting : {give_to_group(socket, group), note_names_in_use(socket, names)}) {
    if (!setting && !succeeds) return failure("{}", setting.error());
    if (!setting) outcome.unapplied.push_back(setting.error());
  }
  for (const Result<>& noted :
       {keep_settings(settings), note_rule_for_names(socket, rule_for_names)}) {
    if (!noted) outcome.warnings.push_back(noted.error());
  }
  return outcome;
}

}  // namespace tenure
