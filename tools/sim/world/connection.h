#pragma once

#include <map>
#include <ranges>
#include <variant>
#include <vector>

#include "protocol/disk.h"
#include "sim/world/array.h"
#include "sim/world/process.h"

namespace tenure::sim {

// One process's connection to one array.
class Connection final : public Disk {
 public:
  using WriteDone = std::function<void(Result<>)>;
  using ReadDone = std::function<void(Result<Buffer>)>;

  Connection(Context& context, Process& process, HostNumber host, Array& array)
      : context_(context), process_(process), host_(host), array_(array) {}
  Connection(const Connection&) = delete;

  void read(SectorNo first, uint32_t count, ReadDone done) override;
  void write(SectorNo first, Buffer data, WriteDone done) override;
  void abort() override;
  uint64_t connection() const override { return connected_ ? connections_ : 0; }
  void on_connection_change(std::function<void()> listener) override;
  SectorNo size() const override { return array_.size(); }
  size_t slot_bytes() const override { return context_.hostility.slot_bytes; }
  uint64_t device() const override { return array_.device(); }
  bool is_numbered() const override { return context_.hostility.numbers_luns; }
  std::string wwid() const override {
    if (!context_.hostility.names_luns) return "";
    return fmt::format("naa.{}-{}{}", array_.number(), device(), diverted() ? "-copy" : "");
  }
  Duration reconnection_lag() const override { return lag_; }
  Time last_path_break() override { return path_break_; }
  Result<size_t> queue_depth() const override { return depth_; }
  std::string address() const override { return fmt::format("disk-{}", array_.number()); }
  std::string connection_error() const override { return connected_ ? "" : "connection refused"; }

  // `tag` must outlive the world's last step.
  void write_image(const ImageTag& tag, WriteDone done);

  // Connects now if it can, and keeps trying if not.
  void open();
  // Answers from now on for the writes of a dead daemon of the same incarnation.
  void succeed(const Connection& old);
  // For good. No more callbacks run.
  void close();
  // The same by its process's own choice, which takes effect when that process has got so far.
  void hang_up();
  // It leads to that LUN whatever its host's path does. Null is the array's own.
  void pin(std::shared_ptr<Storage> lun) { pinned_ = std::move(lun); }
  bool is_closed() const { return closed_; }
  Array& array() { return array_; }
  // Breaks the connection. The process notices after `delay`, and connects again.
  void sever(Duration delay);

  void set_reconnection_lag(Duration lag) { lag_ = lag; }
  // It is only told of, and limits nothing.
  void set_queue_depth(size_t depth) { depth_ = depth; }
  // By the process's own clock.
  // As the kernel does for a guest: it sends no more of a write whose error it has returned.
  void abandon_failed_writes();
  void set_last_path_break(Time time) { path_break_ = time; }
  // The writes that this host may still send.
  auto kept_writes() const {
    return std::views::filter(
        writes_, [](const RequestPtr& write) { return !write->ended && !write->abandoned; });
  }
  bool diverted() const { return diversion_ != nullptr; }

  // For the array.
  void answer(RequestPtr request, Duration delay);
  void refuse(RequestPtr request, Duration delay);
  void note_served(const Request& request);

  // For the checks. Both are about the writes that have landed.
  Instant last_landing() const { return last_landing_; }
  Instant newest_landed_was_sent() const { return newest_landed_was_sent_; }
  bool has_unended_writes() const;
  Instant last_slow_answer() const { return last_slow_answer_; }
  // Whether some write is neither acknowledged nor aborted, which a reset would have done.
  bool may_still_send_writes(uint64_t up_to, std::optional<SectorNo> spared) const;
  // Whether the host still waits for a request, though many later ones have had their answers.
  bool awaits_a_lost_answer() const {
    return !waiting_.empty() && last_id_ - waiting_.begin()->first > waiting_.size() + kOvertaken;
  }
  uint64_t last_request() const { return last_id_; }

 private:
  static constexpr Duration kSlowAnswer = 150ms;
  static constexpr uint64_t kOvertaken = 100;

  using Done = std::variant<ReadDone, WriteDone>;

  void send(Request request, Done done);
  void submit(RequestPtr request);
  void prove();
  void ask_for_proof(uint64_t proof, Duration patience);
  bool fits(const Request& request);
  void check_for_overlap(const Request& write, const std::vector<RequestPtr>& earlier);
  void complete(uint64_t id, Result<Buffer> result);
  void fail_later(uint64_t id, Duration delay, const char* why);
  void count_towards_a_drain(const Request& write);
  void give_up(uint64_t up_to);
  void abandon_writes(uint64_t up_to);
  void abandon(const RequestPtr& write);
  void notice_break();
  void trace(const Request& request, std::string_view what) const;

  Context& context_;
  Process& process_;
  const HostNumber host_;
  Array& array_;
  std::function<void()> listener_ = [] {};

  Duration lag_{};
  size_t depth_ = 0;
  Time path_break_ = kLongAgo;
  bool closed_ = false;
  bool connected_ = false;
  uint64_t connections_ = 0;
  uint32_t session_ = 0;
  uint32_t label_ = 0;
  std::shared_ptr<Storage> diversion_;
  std::optional<std::shared_ptr<Storage>> pinned_;

  bool proving_ = false;
  uint64_t proofs_ = 0;
  std::vector<RequestPtr> held_;  // Until the connection is proved.

  uint64_t last_id_ = 0;
  uint64_t given_up_ = 0;  // Requests up to this one get no answer.
  std::map<uint64_t, Done> waiting_;
  std::vector<RequestPtr> writes_;  // All that matter and have not ended, and some that have.

  std::vector<RequestPtr> inherited_writes_;

  // By Check.
  std::array<disk::DrainWitness, 3> witnesses_{
      disk::DrainWitness(disk::DrainWitness::kWritesForAnImage),
      disk::DrainWitness(disk::DrainWitness::kWritesForItsOwn), disk::DrainWitness()};
  Instant last_landing_ = -1h;
  Instant last_slow_answer_ = -1h;
  Instant newest_landed_was_sent_ = -1h;
};

}  // namespace tenure::sim
