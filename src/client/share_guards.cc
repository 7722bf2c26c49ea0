#include "client/share_guards.h"

#include <algorithm>
#include <utility>

namespace tenure {
namespace {

// The last that passes the test, or the end.
auto newest(auto& users, const auto& test) {
  const auto found = std::find_if(users.rbegin(), users.rend(), test);
  return found == users.rend() ? users.end() : std::prev(found.base());
}

}  // namespace

void ShareGuards::note_grant(std::string_view name, Caller caller, bool takes_back) {
  Lease& lease = leases_[std::string(name)];
  if (!takes_back || !std::exchange(lease.giver, std::nullopt)) lease.users.push_back({caller});
}

bool ShareGuards::give_up(Leases::iterator lease, Caller caller) {
  if (lease == leases_.end()) return false;
  std::vector<User>& users = lease->second.users;
  auto meant = newest(users, [&](const User& user) { return user.caller == caller; });
  const size_t guards = users.size() - std::ranges::count(users, nullptr, &User::guard);
  const bool is_one_left = guards > lease->second.spent + (lease->second.giver ? 1 : 0);
  if (meant == users.end() || !is_one_left)
    meant = newest(users, [](const User& user) { return user.guard == nullptr; });
  if (meant == users.end() || meant->guard != nullptr) return true;
  users.erase(meant);
  if (users.empty()) leases_.erase(lease);
  return false;
}

void ShareGuards::note_release(std::string_view name, Caller caller) {
  if (const auto lease = leases_.find(name); give_up(lease, caller)) ++lease->second.spent;
}

void ShareGuards::note_offer(std::string_view name, Caller caller) {
  if (const auto lease = leases_.find(name); give_up(lease, caller)) lease->second.giver = caller;
}

void ShareGuards::note_end_of_offer(std::string_view name) {
  const auto lease = leases_.find(name);
  if (lease != leases_.end() && std::exchange(lease->second.giver, std::nullopt))
    ++lease->second.spent;
}

void ShareGuards::add(std::string_view name, const void* guard) {
  const auto lease = leases_.find(name);
  if (lease == leases_.end()) return;
  std::vector<User>& users = lease->second.users;
  const auto is_free = [](const User& user) { return user.guard == nullptr; };
  auto user = newest(
      users, [&](const User& each) { return is_free(each) && each.caller == this_caller(); });
  if (user == users.end()) user = newest(users, is_free);
  if (user != users.end()) *user = {this_caller(), guard};
}

std::optional<ShareGuards::Duty> ShareGuards::remove(std::string_view name, const void* guard) {
  const auto found = leases_.find(name);
  if (guard == nullptr || found == leases_.end()) return std::nullopt;
  auto& [users, spent, giver] = found->second;
  const auto own = std::ranges::find(users, guard, &User::guard);
  if (own == users.end()) return std::nullopt;
  const size_t others = users.size() - 1 - std::ranges::count(users, nullptr, &User::guard);
  Duty duty = Duty::kRelease;
  if (giver && (giver == own->caller || others == spent)) {
    duty = Duty::kCloseOffer;
    giver.reset();
  } else if (spent > 0) {
    duty = Duty::kNothing;
    --spent;
  }
  users.erase(own);
  if (users.empty()) leases_.erase(found);
  return duty;
}

}  // namespace tenure
