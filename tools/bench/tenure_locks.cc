#include "bench/locks.h"
#include "tenure/client.h"

namespace tenure::bench {
namespace {

class TenureLocks final : public Locks {
 public:
  explicit TenureLocks(Client client) : client_(std::move(client)) {}

  bool try_acquire(LockNos locks) override { return ask(locks, kNoWait); }
  void take_over(LockNos locks) override { ask(locks, kWaitForever); }

  void release(LockNos locks) override {
    std::vector<std::string> names;
    for (const LockNo lock : locks) names.push_back(name_of(lock));
    const Expected<> released = client_.release(names);
    if (!released) fail("release: {}", released.error().message);
  }

 private:
  bool ask(LockNos locks, std::chrono::microseconds wait) {
    std::vector<LeaseRequest> requests;
    for (const LockNo lock : locks) requests.push_back({name_of(lock)});
    const Grants grants = client_.acquire_each(requests, wait);
    for (size_t index = 0; index < requests.size(); ++index) {
      const Expected<uint64_t> generation = grants.at(index);
      if (!generation && generation.error().code == ErrorCode::kBusy) return false;
      if (!generation) fail("acquire {}: {}", requests[index].name, generation.error().message);
      note_generation(locks[index], *generation);
    }
    return true;
  }

  Client client_;
};

}  // namespace

std::unique_ptr<Locks> connect_tenure(const std::string& socket) {
  Expected<Client> client = Client::connect(socket);
  if (!client) fail("{}", client.error().message);
  return std::make_unique<TenureLocks>(std::move(*client));
}

}  // namespace tenure::bench
