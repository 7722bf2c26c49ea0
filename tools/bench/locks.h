#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace tenure::bench {

using LockNo = uint32_t;
using LockNos = std::span<const LockNo>;

inline std::string name_of(LockNo lock) { return fmt::format("lock-{}", lock); }

template <typename... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw std::runtime_error(fmt::format(format, std::forward<Args>(args)...));
}

// One client of one lock manager. Calls block, and throw at any answer that is not as it must be.
class Locks {
 public:
  virtual ~Locks() = default;

  // Returns false if somebody else holds one of them.
  virtual bool try_acquire(LockNos locks) = 0;
  // Takes them as soon as their dead holder's time is up.
  virtual void take_over(LockNos locks);
  virtual void release(LockNos locks) = 0;
  // Checks the generations of the held locks, where that takes a call which should not be timed.
  virtual void audit() {}

  void acquire(LockNos locks);

 protected:
  // It must have risen by `grants` or more since it was last noted.
  void note_generation(LockNo lock, uint64_t generation, uint64_t grants = 1);

 private:
  std::map<LockNo, uint64_t> generations_;
};

std::unique_ptr<Locks> connect_tenure(const std::string& socket);
// `port` is that of a member on this machine.
std::unique_ptr<Locks> connect_etcd(const std::string& port);
// A process can reach only one sanlock daemon. Lock n lies n MiB into each disk.
std::unique_ptr<Locks> connect_sanlock(const std::string& run_dir,
                                       const std::vector<std::string>& disks);

}  // namespace tenure::bench
