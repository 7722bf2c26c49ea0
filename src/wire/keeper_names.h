#pragma once

// The process names by which the keeper of `tenure run` tells the daemon how its command stands.
// It has no connection of its own, and a name can still be read after a restart of the daemon.

namespace tenure::wire {

inline constexpr const char* kKeeperName = "tenure-keeper";
// The guest has ended, and the keeper stays only for a file system that is no part of it.
inline constexpr const char* kEndedKeeperName = "tenure-ended";

}  // namespace tenure::wire
