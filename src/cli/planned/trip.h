#pragma once

// One guest's way through a drain. Each call takes it a step further, or gives it its last word.

#include "cli/planned/destinations.h"

namespace tenure::cli {

struct Route {
  ha::Berth berth;  // As it was packed.
  std::string name;
};

class Trip {
 public:
  // For libvirtd to return, for a guest to finish starting, and for a dead host's verdict.
  static constexpr Duration kPatience = 120s;

  struct Means {
    Site& site;
    const Migrator& migrator;
    Destinations& destinations;
    Progress& progress;
    Duration timeout;  // For one migration.
    bool is_dry;
  };

  Trip(const Means& means, LostLease guest) : means_(means), guest_(std::move(guest)) {}

  // Only prepare() changes it.
  const LostLease& guest() const { return guest_; }
  ha::Wants wants() const;

  // These three are for a guest whose lease is here. The last returns whether it can go now.
  static bool is_paused(const LostLease& held);
  void resume(const LostLease& held);
  bool prepare(LostLease held);
  // No host has a place for it.
  void give_up(const Survey& survey);
  // It does nothing if the guest or that host has changed since the packing.
  void send(const Route& route);
  // For a guest whose lease is not here.
  void follow_up(const Survey& survey, bool has_a_copy);

 private:
  void fail(std::string_view why) { means_.progress.fail(guest_, why); }
  void fail_after(Duration patience, std::string_view why);
  bool is_paused_by_a_migration(const std::string& reason) const;
  Result<> read_facts(LostLease& held) const;
  bool await_other_job();
  bool still_fits(const Route& route, const Survey& survey) const;
  std::optional<LostLease> look_again() const;
  bool is_as_packed(const LostLease& held) const;
  void migrate(const Route& route);
  void conclude(HostId host, const std::string& name, std::string_view text);
  Result<> clear_away(const std::string& host, bool has_a_copy) const;
  bool awaits_its_images(const std::string& host);

  const Means& means_;
  LostLease guest_;
  std::vector<HostId> refused_by_;
  std::string failure_;              // The last.
  std::vector<std::string> leases_;  // Those that it held alone at its last migration.
  std::optional<Time> unsettled_;    // Since when it has been awaited.
  std::optional<Time> ended_;        // When those leases were first seen to be ending elsewhere.
};

}  // namespace tenure::cli
