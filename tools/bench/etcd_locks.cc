// A lock is a key on the client's lease, made by a transaction only if it is absent. That is the
// least that etcd can do for one: its Lock service also reads the queue of waiters.
// Field numbers are those of etcdserverpb in etcd's rpc.proto.

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "bench/grpc_connection.h"
#include "bench/locks.h"

namespace tenure::bench {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;

constexpr int64_t kLeaseSeconds = 3600;  // It outlasts any run, so it needs no keep-alives.

// An absent field is 0.
int64_t number_in(pbf_reader message, uint32_t field) {
  return message.next(field) ? message.get_int64() : 0;
}

int64_t revision_of(pbf_reader response) {
  return response.next(/*header*/ 1) ? number_in(response.get_message(), /*revision*/ 3) : 0;
}

class EtcdLocks final : public Locks {
 public:
  explicit EtcdLocks(uint16_t port) : member_(port) {
    std::string request;
    pbf_writer(request).add_int64(/*TTL*/ 1, kLeaseSeconds);
    const std::string response = member_.call("/etcdserverpb.Lease/LeaseGrant", request);
    lease_ = number_in(pbf_reader(response), /*ID*/ 2);
    if (lease_ == 0) fail("etcd granted no lease");
  }

  bool try_acquire(LockNos locks) override {
    for (const LockNo lock : locks) {
      const std::string response = member_.call("/etcdserverpb.KV/Txn", put_if_absent(lock));
      if (number_in(pbf_reader(response), /*succeeded*/ 2) == 0) return false;
      note_generation(lock, revision_of(pbf_reader(response)));
    }
    return true;
  }

  void release(LockNos locks) override {
    for (const LockNo lock : locks) {
      std::string request;
      pbf_writer(request).add_bytes(/*key*/ 1, name_of(lock));
      const std::string response = member_.call("/etcdserverpb.KV/DeleteRange", request);
      if (number_in(pbf_reader(response), /*deleted*/ 2) != 1) fail("{} was gone", name_of(lock));
    }
  }

 private:
  std::string put_if_absent(LockNo lock) const {
    std::string request;
    pbf_writer transaction(request);
    {
      pbf_writer compare(transaction, /*compare*/ 1);
      compare.add_enum(/*target*/ 2, /*CREATE*/ 1);
      compare.add_bytes(/*key*/ 3, name_of(lock));
      compare.add_int64(/*create_revision*/ 5, 0);
    }
    {
      pbf_writer success(transaction, /*success*/ 2);
      pbf_writer put(success, /*request_put*/ 2);
      put.add_bytes(/*key*/ 1, name_of(lock));
      put.add_int64(/*lease*/ 3, lease_);
    }
    return request;
  }

  GrpcConnection member_;
  int64_t lease_ = 0;
};

}  // namespace

std::unique_ptr<Locks> connect_etcd(const std::string& port) {
  return std::make_unique<EtcdLocks>(std::stoi(port));
}

}  // namespace tenure::bench
