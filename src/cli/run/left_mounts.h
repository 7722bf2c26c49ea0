#pragma once

#include <set>
#include <string>
#include <vector>

#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::cli {

// The file systems that a command leaves mounted count as processes that it left running.
//
// The daemon knows which were mounted from the holder's cgroup. This is for the others, such as a
// login's or systemd-mount's, where nothing shows who asked. Those on the devices that the job
// names are taken to be the command's. If it names none, any that has become writable might be.
class LeftMounts {
 public:
  // Make it just before the command starts.
  explicit LeftMounts(std::set<std::string> named_devices);
  // For a job that writes only to those images. Other parts of their disks do not count.
  static LeftMounts on_images(std::set<std::string> images);

  // Whether any has become writable, whoever mounted it.
  bool any_writable() const;
  // Those that may be the command's. `may_have_mounted` is false for a command that was one
  // program, and not `mount`.
  FileSystems find(bool may_have_mounted) const;
  // Whether the command has opened one's device as its mount did. Only root can tell.
  bool has_mounted_any(const FileSystems& left) const;
  static void await_ends(FileSystems left);

 private:
  FileSystems newcomers() const;

  std::set<std::string> named_devices_;
  bool only_images_ = false;
  FileSystems before_;
  Duration began_ = read_clock(CLOCK_MONOTONIC);
};

// Of those paths that lead to block devices.
std::vector<uint64_t> numbers_of(const std::set<std::string>& devices);

}  // namespace tenure::cli
