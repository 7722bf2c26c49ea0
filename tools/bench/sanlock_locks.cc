#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <set>

#include "bench/locks.h"

extern "C" {
#include <sanlock.h>
#include <sanlock_admin.h>
#include <sanlock_resource.h>
#include <sanlock_rv.h>
}

namespace tenure::bench {
namespace {

struct Free {
  void operator()(void* block) const { free(block); }
};
using Resource = std::unique_ptr<sanlk_resource, Free>;

void check(int code, const char* call) {
  if (code < 0) fail("{}: {} ({})", call, sanlock_strerror(code), code);
}

Resource resource_of(LockNo lock, const std::vector<std::string>& disks) {
  std::string text = "bench:" + name_of(lock);
  for (const std::string& disk : disks) text += fmt::format(":{}:{}", disk, uint64_t{lock} << 20);
  sanlk_resource* resource = nullptr;
  check(sanlock_str_to_res(text.data(), &resource), "sanlock_str_to_res");
  resource->flags = SANLK_RES_ALIGN1M | SANLK_RES_SECTOR512;
  return Resource(resource);
}

class SanlockLocks final : public Locks {
 public:
  explicit SanlockLocks(std::vector<std::string> disks) : disks_(std::move(disks)) {
    check(socket_, "sanlock_register");
  }

  // The daemon would take the locks of one call in turn too.
  bool try_acquire(LockNos locks) override {
    for (const LockNo lock : locks) {
      sanlk_resource* resource = find(lock);
      const int code = sanlock_acquire(socket_, -1, 0, 1, &resource, nullptr);
      if (code == SANLK_ACQUIRE_IDLIVE) return false;
      check(code, "sanlock_acquire");
      ++unaudited_grants_[lock];
      held_.insert(lock);
    }
    return true;
  }

  void release(LockNos locks) override {
    for (const LockNo lock : locks) {
      sanlk_resource* resource = find(lock);
      check(sanlock_release(socket_, -1, 0, 1, &resource), "sanlock_release");
      held_.erase(lock);
    }
  }

  void audit() override {
    int count = 0;
    char* text = nullptr;
    check(sanlock_inquire(socket_, -1, 0, &count, &text), "sanlock_inquire");
    const std::unique_ptr<char, Free> state(text);
    if (std::cmp_not_equal(count, held_.size())) fail("{} of {} are held", count, held_.size());
    sanlk_resource** list = nullptr;
    check(sanlock_state_to_args(text, &count, &list), "sanlock_state_to_args");
    const std::unique_ptr<sanlk_resource*, Free> resources(list);
    for (int i = 0; i < count; ++i) {
      const Resource resource(list[i]);
      const LockNo lock = resource->disks[0].offset >> 20;
      note_generation(lock, resource->lver, std::exchange(unaudited_grants_.at(lock), 0));
    }
  }

 private:
  sanlk_resource* find(LockNo lock) {
    Resource& resource = resources_[lock];
    if (!resource) resource = resource_of(lock, disks_);
    return resource.get();
  }

  std::vector<std::string> disks_;
  int socket_ = sanlock_register();
  std::map<LockNo, Resource> resources_;
  std::map<LockNo, uint64_t> unaudited_grants_;
  std::set<LockNo> held_;
};

}  // namespace

std::unique_ptr<Locks> connect_sanlock(const std::string& run_dir,
                                       const std::vector<std::string>& disks) {
  setenv("SANLOCK_RUN_DIR", run_dir.c_str(), 1);
  return std::make_unique<SanlockLocks>(disks);
}

}  // namespace tenure::bench
