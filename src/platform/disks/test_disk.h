#pragma once

#include "platform/test_support.h"
#include "protocol/disk.h"

namespace tenure {

inline Buffer sectors(size_t count, uint8_t fill) {
  return std::make_shared<Bytes>(count * kSectorBytes, fill);
}

// What the tests of every kind of disk share.
class DiskTest : public LoopTest {
 protected:
  void use(std::unique_ptr<Disk> disk) {
    disk_ = std::move(disk);
    disk_->on_connection_change([this] { changes_.push_back(disk_->connection()); });
  }
  bool connects_as(uint64_t number) {
    return eventually([&] { return disk_->connection() == number; });
  }

  Result<Buffer> read(SectorNo first, uint32_t count = 1) {
    return result_of<Buffer>([&](auto done) { disk_->read(first, count, done); });
  }
  Result<> write(SectorNo first, const Buffer& data) {
    return result_of([&](auto done) { disk_->write(first, data, done); });
  }
  // Its outcome goes to outcomes_.
  void start_write(SectorNo first, const Buffer& data) {
    disk_->write(first, data, [this](const Result<>& done) { outcomes_.push_back(bool(done)); });
  }
  bool outcomes_become(const std::vector<bool>& expected) {
    return eventually([&] { return outcomes_ == expected; });
  }

  std::unique_ptr<Disk> disk_;
  std::vector<uint64_t> changes_;
  std::vector<bool> outcomes_;
};

}  // namespace tenure
