#include "daemon/holders/users.h"

#include <unistd.h>

#include <utility>

namespace tenure {

bool is_privileged(uid_t uid) {
  static const uid_t own = geteuid();
  return uid == 0 || uid == own;
}

Result<> User::check_room(Users::Resource resource, size_t more, size_t unowned) const {
  constexpr std::array kNames{"connections", "places for leases", "open status requests",
                              "bytes of requests and unread replies",
                              "names watched now or lately"};
  static_assert(kNames.size() == Users::kResources);
  if (privileged_) return {};

  const size_t whole = users_->whole_[resource];
  const auto own = users_->by_user_.find(uid_);
  if ((own != users_->by_user_.end() ? own->second[resource] : 0) + more > whole / 2) {
    return failure("user {} may have at most {} {}", uid_, whole / 2, kNames[resource]);
  }
  if (users_->taken_[resource] + unowned + more > whole * 3 / 4) {
    return failure("unprivileged users may have at most {} {} between them", whole * 3 / 4,
                   kNames[resource]);
  }
  return {};
}

Charge::Charge(const User& user, Users::Resource resource, size_t amount)
    : user_(user), users_alive_(user.users_->lifetime_.watch()), resource_(resource) {
  set(amount);
}

void Charge::set(size_t amount) {
  const size_t before = std::exchange(amount_, amount);
  if (user_.privileged_ || amount == before || users_alive_.expired()) return;
  Users& users = *user_.users_;
  Users::Amounts& own = users.by_user_[user_.uid_];
  own[resource_] += amount - before;
  users.taken_[resource_] += amount - before;
  if (own == Users::Amounts()) users.by_user_.erase(user_.uid_);
}

void Charge::move_to(const User& user) {
  const size_t amount = amount_;
  set(0);
  user_ = user;
  set(amount);
}

}  // namespace tenure
