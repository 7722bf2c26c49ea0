#include "lab/cluster/stock_disk.h"

#include <sys/mman.h>

namespace tenure::lab {
namespace {

constexpr Duration kLookEvery = 2ms;
constexpr uint64_t kMiB = 1 << 20;

// A loop device always flushes its file, so one that need not flush gets a file in memory.
int create(const std::string& path, Storage storage, bool sync) {
  if (is_loop(storage) && !sync) return memfd_create("tenure-lab", MFD_CLOEXEC);
  return open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666);
}

}  // namespace

StockDisk::StockDisk(Bench& bench, judge::DiskNumber number, std::string file, uint64_t lock_bytes,
                     bool sync)
    : bench_(bench),
      number_(number),
      path_(std::move(file)),
      sync_(sync),
      area_at_((lock_bytes / kMiB + 1) * kMiB),
      file_(or_throw(create(path_, bench.storage, sync), "create " + path_)) {
  erase();
  if (is_loop(bench.storage)) {
    // Without direct I/O to the file, so that the mapping shows each write at once.
    device_.emplace(fmt::format("/proc/self/fd/{}", file_.get()),
                    bench.storage == Storage::kLoop4k ? 4096 : 512, 0);
  }
  area_ = mmap(nullptr, kImageAreaBytes, PROT_READ, MAP_SHARED, file_.get(), area_at_);
  or_throw(area_ == MAP_FAILED ? -1 : 0, "map " + path_);
  watch();
}

StockDisk::~StockDisk() { munmap(area_, kImageAreaBytes); }

void StockDisk::erase() {
  or_throw(ftruncate(file_.get(), 0), "erase " + path_);
  or_throw(ftruncate(file_.get(), area_at_ + kImageAreaBytes), "extend " + path_);
}

std::vector<std::string> StockDisk::server(uint16_t port) const {
  const std::string at_port = fmt::format("--port={}", port);
  if (bench_.storage == Storage::kQemuNbd) {
    return {"/usr/bin/env",
            "qemu-nbd",
            "--persistent",
            "--shared=0",
            "--bind=127.0.0.1",
            at_port,
            "--format=raw",
            sync_ ? "--cache=writeback" : "--cache=unsafe",
            path_};
  }
  return {"/usr/bin/env",
          "nbdkit",
          "--foreground",
          "--threads=1",
          "--ipaddr=127.0.0.1",
          at_port,
          "--filter=fua",
          "file",
          path_,
          sync_ ? "fuamode=pass" : "fuamode=discard"};
}

std::string StockDisk::address(uint16_t port) const {
  return device_ ? device_->path() : fmt::format("nbd://127.0.0.1:{}", port);
}

std::string StockDisk::image_address(uint16_t port) const {
  return fmt::format("{}#{}", address(port), area_at_);
}

void StockDisk::watch() {
  const std::span<const uint8_t, kImageAreaBytes> area(static_cast<uint8_t*>(area_),
                                                       kImageAreaBytes);
  for (disk::ImageTag& tag : watcher_.look(area)) {
    bench_.records.add(
        judge::WriteRecord{now(), number_, ++seen_, std::move(tag.lease), tag.generation});
  }
  bench_.records.flush();
  set_timer(timer_, now() + kLookEvery, [this] { watch(); });
}

}  // namespace tenure::lab
