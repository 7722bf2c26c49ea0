#pragma once

// What `tenure drain` asks of libvirt, here and on other hosts.

#include <functional>

#include "cli/planned/work.h"

namespace tenure::cli {

class Migrator {
 public:
  static constexpr std::string_view kHostMark = "{host}";

  // `options` are for `virsh migrate`. In them and in `uri`, kHostMark stands for a host's name.
  Migrator(const Site& site, std::string uri, std::vector<std::string> options)
      : site_(site), uri_(std::move(uri)), options_(std::move(options)) {}

  // It is called off once it has outlasted `patience`, or `is_wanted` returns false.
  Result<> migrate(const std::string& uuid, const std::string& host, Duration patience,
                   const std::function<bool()>& is_wanted) const;
  // For a guest that runs there, though its migration did not end well.
  Result<> move_definition(const std::string& uuid, const std::string& host) const;
  bool runs_on(const std::string& uuid, const std::string& host) const;

  // The UUIDs of all that have a QEMU here, or there. The second waits for a libvirtd to restart.
  Result<std::set<std::string>> guests() const;
  Result<std::set<std::string>> guests_on(const std::string& host) const;
  // From its XML. With no `host`, here.
  Result<GuestFacts> facts_of(const std::string& uuid, const std::string& host = "") const;
  // As in "Backup" or "Outgoing migration". Empty if libvirt has none, or cannot say.
  std::string job_of(const std::string& uuid) const;
  // As in "(user)" or "(migrating)". Empty unless it is paused, and libvirt has no job for it.
  std::string reason_for_pause(const std::string& uuid) const;

 private:
  bool is_defined(const std::string& uuid, const std::string& uri) const;
  void call_off(const std::string& uuid) const;

  const Site& site_;
  const std::string uri_;
  const std::vector<std::string> options_;
};

}  // namespace tenure::cli
