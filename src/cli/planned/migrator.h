#pragma once

// What `tenure drain` asks of libvirt, here and on other hosts.

#include "cli/planned/work.h"

namespace tenure::cli {

class Migrator {
 public:
  static constexpr std::string_view kHostMark = "{host}";

  // `options` are for `virsh migrate`. In them and in `uri`, kHostMark stands for a host's name.
  Migrator(const Site& site, std::string uri, std::vector<std::string> options)
      : site_(site), uri_(std::move(uri)), options_(std::move(options)) {}

  Result<> migrate(const std::string& uuid, const std::string& host, Duration patience) const;
  Result<> boot(const std::string& xml, const std::string& host) const;
  bool runs_on(const std::string& uuid, const std::string& host) const;

  // The UUIDs of all that have a QEMU here.
  Result<std::set<std::string>> guests() const;
  // As in "(user)" or "(migrating)". Empty unless it is paused, and libvirt has no job for it.
  std::string reason_for_pause(const std::string& uuid) const;

 private:
  const Site& site_;
  const std::string uri_;
  const std::vector<std::string> options_;
};

}  // namespace tenure::cli
