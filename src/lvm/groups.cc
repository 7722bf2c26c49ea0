#include "lvm/groups.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <cstring>
#include <functional>
#include <thread>

#include "platform/processes.h"

namespace tenure::lvm {

Expected<> Groups::take_charge() {
  const std::scoped_lock alone(mutex_);
  if (charge_) return {};
  const std::string path = socket_ + ".lvm";
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file) {
    return tl::make_unexpected(
        Error{ErrorCode::kRefused, fmt::format("cannot open {}: {}", path, std::strerror(errno))});
  }
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0)
    return tl::make_unexpected(Error{ErrorCode::kBusy, "a running lvmlockd has this host's locks"});
  return Account::all_in_use(socket_).map([&](const std::vector<std::string>& accounts) {
    for (const std::string& account : accounts) {
      if (account.starts_with(Group::kAccounts)) add(account.substr(Group::kAccounts.size()));
    }
    charge_ = std::move(file);
  });
}

void Groups::keep_sweeping() {
  const auto repeat = [this](std::chrono::seconds every, auto chore) {
    block_all_signals();
    for (;;) {
      std::this_thread::sleep_for(every);
      for (Group* group : all()) (void)std::invoke(chore, group);
    }
  };
  std::call_once(sweeping_, [&] {
    std::thread(repeat, std::chrono::seconds(1), &Group::sweep).detach();
    std::thread(repeat, Group::kFollowLunsEvery, &Group::follow_luns).detach();
  });
}

Group& Groups::add(const std::string& name) {
  return groups_.try_emplace(name, name, socket_).first->second;
}

Group& Groups::named(const std::string& name) {
  const std::scoped_lock alone(mutex_);
  return add(name);
}

Group* Groups::find(const std::string& name) {
  const std::scoped_lock alone(mutex_);
  const auto found = groups_.find(name);
  return found != groups_.end() ? &found->second : nullptr;
}

std::vector<Group*> Groups::all() {
  const std::scoped_lock alone(mutex_);
  std::vector<Group*> groups;
  groups.reserve(groups_.size());
  for (auto& [name, group] : groups_) groups.push_back(&group);
  return groups;
}

}  // namespace tenure::lvm
