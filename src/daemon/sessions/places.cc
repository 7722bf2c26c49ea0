#include "daemon/sessions/places.h"

#include "protocol/layout/entry.h"

namespace tenure {

// A long name or a value may need a whole sector.
size_t Places::needed_for(const LeaseRequest& lease) {
  return (lease.name.size() <= kShortNameBytes ? 1 : kLeasesPerSector) +
         (lease.value.empty() ? 0 : kLeasesPerSector);
}

Places::Taken Places::take(const User& user, const LeaseRequest& lease) {
  if (user.privileged()) return nullptr;
  return std::make_shared<Charge>(user, Users::kLeases, needed_for(lease));
}

Places::Taken Places::take_again(const User& user, const std::string& lease, bool has_value) {
  return take(user, {.name = lease, .value = has_value ? "any" : ""});
}

Result<> Places::widen(const User& user, const LeaseRequest& lease) {
  const auto places = by_lease_.find(lease.name);
  if (places == by_lease_.end() || !places->second || lease.value.empty()) return {};
  return user.check_room(Users::kLeases, needed_for(lease)).map([&] {
    places->second->set(needed_for(lease));
  });
}

std::function<void()> Places::give_back_after(const std::string& lease,
                                              std::function<void()> done) {
  auto taken = by_lease_.extract(lease);
  if (!taken || !taken.mapped()) return done;
  return [places = std::move(taken.mapped()), done = std::move(done)] {
    places->set(0);
    done();
  };
}

}  // namespace tenure
