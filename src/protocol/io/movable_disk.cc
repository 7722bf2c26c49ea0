#include "protocol/io/movable_disk.h"

namespace tenure {

void MovableDisk::move_to(std::unique_ptr<Disk> disk) {
  ++moves_;
  disk_ = std::move(disk);
  if (disk_) disk_->on_connection_change([this] { listener_(); });
  const auto reads = std::exchange(reads_, {});
  const auto writes = std::exchange(writes_, {});
  listener_();
  for (const auto& [number, done] : reads) done(failure("the disk has moved"));
  for (const auto& [number, done] : writes) done(failure("the disk has moved"));
}

void MovableDisk::read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) {
  reads_.emplace_hint(reads_.end(), ++requests_, std::move(done));
  if (!disk_) return;
  disk_->read(first, count, [this, number = requests_](Result<Buffer> data) {
    reads_.extract(number).mapped()(std::move(data));
  });
}

void MovableDisk::write(SectorNo first, Buffer data, std::function<void(Result<>)> done) {
  writes_.emplace_hint(writes_.end(), ++requests_, std::move(done));
  if (!disk_) return;
  disk_->write(first, std::move(data), [this, number = requests_](Result<> written) {
    writes_.extract(number).mapped()(std::move(written));
  });
}

uint64_t MovableDisk::connection() const {
  const uint64_t own = disk_ ? disk_->connection() : 0;
  return own != 0 ? moved() + own : 0;
}

}  // namespace tenure
