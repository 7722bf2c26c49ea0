#pragma once

// Which file systems keep a lease. One that stays mounted goes on writing, and serves its cache to
// later holders. Nothing says which of a holder's leases it is under, so it keeps them all: each
// that is older than it, and under which the holder has opened its device. If a lease names that
// device, it keeps that lease and no others but those that name a device under it.
//
// These calls block, and throw as procfs::text_of does.

#include <sys/types.h>

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "daemon/holders/ledger.h"

namespace tenure::own_mounts {

// A grant under which its holder may mount something.
struct Claim {
  ledger::Id ledger = 0;
  Duration since{};    // By CLOCK_MONOTONIC.
  std::string device;  // The path under /dev that the lease names, if any.
  bool shared = false;
};

FileSystems of_host();
// Brings the ledgers of holders that are about to hear of a grant up to date.
void take_stock(const std::set<ledger::Id>& ledgers);

// Those that the host has had. One may live on after a lazy unmount, with nothing to list it.
class History {
 public:
  // Call it after each change to the table of mounts. Returns those that are listed now.
  FileSystems look();
  // With those that have left the list since that time.
  FileSystems since(Duration time);

 private:
  std::mutex mutex_;
  FileSystems last_;                // Of each device.
  std::map<dev_t, Duration> left_;  // When each that is not listed now was first missed.
};

// Judges claims, and reads each ledger once.
class Judge {
 public:
  // `named` are the host's claims that name a device.
  explicit Judge(std::vector<Claim> named = {}) : named_(std::move(named)) {}

  // Those of them that keep its lease.
  FileSystems keepers(const Claim& claim, FileSystems mounted);

 private:
  const ledger::Entries& entries_of(ledger::Id ledger);
  bool may_be_under(const Claim& claim, dev_t device, const FileSystem& file_system);
  bool is_anothers(const Claim& claim, dev_t device, const FileSystem& file_system);

  std::vector<Claim> named_;
  std::map<ledger::Id, ledger::Entries> entries_;
};

}  // namespace tenure::own_mounts
