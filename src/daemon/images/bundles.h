#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "daemon/holders/users.h"
#include "daemon/host.h"
#include "daemon/images/bundle_plan.h"

namespace tenure {

// The bundles that one client has, by the names that it knows them by. Its session gives up leases
// through these calls, which are the host's own for a lease that is no bundle.
//
// A bundle's companions stay until the client has no grant and no offer of that name.
class Bundles {
 public:
  // What one counts against an unprivileged user, beside its name.
  static constexpr size_t kPlaces = 8;
  using InUse = std::function<bool(const std::string& name)>;

  // `key` is that of the session's notes.
  Bundles(Host& host, const std::string& key, InUse in_use)
      : host_(host), key_(key), in_use_(std::move(in_use)) {}

  bool has(const std::string& name) const { return bundles_.contains(name); }
  // The node's name for the lease whose generation the client has.
  const std::string& first_of(const std::string& name) const;
  // The generations of its companions that are on offer.
  std::map<std::string, Generation> offers_beside(const std::string& name) const;

  // Whether the client shares another image under that name than the plan's bundle has.
  bool shares_another_image(const std::string& name, const BundlePlan& plan, size_t index) const;

  // Call these before the session hears of the grants. `names` are those of the call.
  void add(const std::vector<std::string>& names, const BundlePlan& plan, const User& user);
  void add_plain(const std::string& name);

  // Call these once the session has taken the grant or the offer off its books.
  Result<> release(const std::string& name, Generation generation, ImageWrites writes,
                   std::function<void()> done);
  Result<Generation> offer(const std::string& name, std::function<void()> done, uint32_t user);
  bool close_offer(const std::string& name, Generation generation, std::function<void()> done);

  void keep_until(const std::string& name, Generation generation, const std::string& what);

  // Takes up an earlier daemon's bundle, from its note.
  void restore(Notebook::Note note, const User& user);
  void swap(Bundles& other) noexcept;

 private:
  // Leases that were taken in one call share it.
  struct Companion {
    std::string lease;
    Generation generation = 0;
    uint64_t number = 0;  // Tells it from the client's others.
    bool shared = false;
    bool offered = false;
    bool aborted = false;  // A write under it may still land.
  };
  struct Bundle {
    std::string first;
    bool shared = false;
    std::vector<std::shared_ptr<Companion>> companions;
    std::shared_ptr<Charge> places;
    Generation offered = 0;  // Of a writer's offer, until that is seen to have closed.
  };

  void end_if_unused(const std::string& name, std::function<void()> done);
  void end(const std::string& name, std::function<void()> done);
  void give_up(std::shared_ptr<Companion> companion, const std::function<void()>& done);
  void follow_offers();
  Task<> drop_taken_offers();
  void note(const std::string& name);

  Host& host_;
  const std::string& key_;
  InUse in_use_;
  std::map<std::string, Bundle> bundles_;
  std::map<uint64_t, std::weak_ptr<Companion>> restored_;  // By number.
  uint64_t last_number_ = 0;
  bool follows_offers_ = false;
  Tasks tasks_;
};

}  // namespace tenure
