#include "daemon/sessions/watched_names.h"

#include "platform/clock.h"
#include "protocol/types.h"

namespace tenure {

Result<std::shared_ptr<void>> WatchedNames::charge(const User& user, const std::string& lease) {
  if (user.privileged()) return nullptr;
  const std::pair key(user.uid(), lease);
  if (!names_.contains(key)) {
    std::erase_if(names_, [stale = host_now() - kWatchLinger](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->last_watched < stale;
    });
    const Result<> room =
        check_lease_name(lease).and_then([&] { return user.check_room(Users::kWatchedNames, 1); });
    if (!room) return failure("{}", room.error());
    names_[key] = std::make_shared<Name>(user);
  }
  const auto ended = [name = names_[key]](void*) { name->last_watched = host_now(); };
  return std::shared_ptr<void>(nullptr, ended);
}

}  // namespace tenure
