#pragma once

#include "base/scheduler.h"
#include "protocol/disk.h"
#include "protocol/layout/header.h"

namespace tenure {

// Each request takes as long as the test says for its kind. One that takes for ever is lost.
struct ScriptedDisk final : Disk {
  struct Behaviour {
    Duration takes = 1ms;
    bool fails = false;
  };
  static constexpr Duration kLost = 100h;

  ScriptedDisk(Scheduler& scheduler, const Cluster& cluster, uint32_t place = 0)
      : scheduler(scheduler), headers(encode_headers(cluster, place).data) {}

  void read(SectorNo first, uint32_t count, std::function<void(Result<Buffer>)> done) override {
    const Buffer data = first == Layout::kHeaders.first
                            ? headers
                            : std::make_shared<const Bytes>(count * kSectorBytes, every_byte);
    sectors_asked_for += count;
    Behaviour behaviour = reads;
    behaviour.fails |= Range{first, count}.overlaps(unreadable) || count > longest_read;
    tasks.spawn(serve(behaviour, [=](Result<> ok) { done(ok.map([&] { return Buffer(data); })); }));
  }
  void write(SectorNo first, Buffer, std::function<void(Result<>)> done) override {
    written.push_back(first);
    tasks.spawn(serve(writes, done));
  }
  Task<> serve(Behaviour behaviour, std::function<void(Result<>)> done) {
    const int before = aborts;
    co_await aborted.wait(scheduler.now() + behaviour.takes);
    if (aborts != before) co_await scheduler.sleep(1ms);
    done(behaviour.fails || aborts != before ? failure("I/O error") : Result<>());
  }
  void abort() override {
    ++aborts;
    aborted.notify();
  }
  bool has_orphaned_writes() const override { return orphans; }
  uint64_t connection() const override { return 1; }
  void on_connection_change(std::function<void()>) override {}
  SectorNo size() const override { return 1 << 20; }
  std::string address() const override { return "scripted"; }
  std::string connection_error() const override { return ""; }

  Scheduler& scheduler;
  const Buffer headers;
  uint8_t every_byte = 0;  // Of the other sectors.
  Behaviour reads;
  Behaviour writes;
  Range unreadable{0, 0};
  uint32_t longest_read = size();
  std::vector<SectorNo> written;
  uint32_t sectors_asked_for = 0;
  int aborts = 0;
  bool orphans = false;
  Signal aborted{scheduler};
  Tasks tasks;
};

}  // namespace tenure
