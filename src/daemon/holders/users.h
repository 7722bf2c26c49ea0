#pragma once

#include <sys/types.h>

#include <array>
#include <map>

#include "base/result.h"
#include "platform/lifetime.h"

namespace tenure {

// Root, or the user that runs the daemon.
bool is_privileged(uid_t uid);

// What unprivileged users have taken of this host. Each may have half of a resource, and all of
// them together three quarters, so none can shut out root or exhaust the daemon.
class Users {
 public:
  enum Resource : uint8_t { kConnections, kLeases, kReports, kBytes, kWatchedNames, kResources };
  using Amounts = std::array<size_t, kResources>;

  explicit Users(const Amounts& whole) : whole_(whole) {}

 private:
  friend class User;
  friend class Charge;

  Amounts whole_;
  Amounts taken_{};
  std::map<uid_t, Amounts> by_user_;
  Lifetime lifetime_;
};

class User {
 public:
  User(Users& users, uid_t uid) : users_(&users), uid_(uid), privileged_(is_privileged(uid)) {}

  uid_t uid() const { return uid_; }
  bool privileged() const { return privileged_; }
  // As in AcquireRequest::user.
  uint32_t for_offers() const { return privileged_ ? 0 : uid_; }
  // `unowned` is in use too, and may be any user's.
  Result<> check_room(Users::Resource resource, size_t more, size_t unowned = 0) const;

 private:
  friend class Charge;

  Users* users_;
  uid_t uid_;
  bool privileged_;
};

// Counts against a user for as long as it exists. The node may keep one past the end of `Users`.
class Charge {
 public:
  Charge(const User& user, Users::Resource resource, size_t amount = 1);
  Charge(const Charge&) = delete;
  ~Charge() { set(0); }

  void set(size_t amount);
  void move_to(const User& user);

 private:
  User user_;
  std::weak_ptr<void> users_alive_;
  Users::Resource resource_;
  size_t amount_ = 0;
};

}  // namespace tenure
