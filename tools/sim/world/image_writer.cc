#include "sim/world/image_writer.h"

#include <utility>

namespace tenure::sim {
namespace {

constexpr uint32_t kQueueDepth = 4;

}  // namespace

ImageWriter::ImageWriter(Context& context, Process& process, HostNumber host, Array& array,
                         ImageTag tag, Duration every)
    : context_(context),
      process_(process),
      host_(host),
      array_(array),
      tag_(std::move(tag)),
      every_(every),
      connection_(context, process, host, array) {
  connection_.open();
  write();
}

void ImageWriter::write() {
  if (!writing_) return;
  process_.after(every_, [this] { write(); });
  if (in_flight_ == kQueueDepth || connection_.connection() == 0) return;
  ++in_flight_;
  connection_.write_image(tag_, [this](Result<> written) {
    if (!written && watched_) connection_.abandon_failed_writes();
    if (!written && resent_) resent_();
    failed_ = failed_ || (!written && !resent_);
    if (--in_flight_ == 0) conclude();
  });
}

void ImageWriter::watch(Step resent) {
  connection_.abandon_failed_writes();
  watched_ = true;
  failed_ = false;
  resent_ = std::move(resent);
}

void ImageWriter::finish(std::function<void(ImageWrites)> done) {
  writing_ = false;
  finished_ = std::move(done);
  if (in_flight_ == 0) return conclude();
  process_.after(context_.hostility.holder_patience, [this] { conclude(); });
}

void ImageWriter::conclude() {
  if (!finished_) return;
  const auto done = std::exchange(finished_, {});
  abort();
  done(failed_ || in_flight_ > 0 ? ImageWrites::kAborted : ImageWrites::kEnded);
}

void ImageWriter::abort() {
  writing_ = false;
  finished_ = {};
  const Duration life = session_life();
  if (life == 0s) return connection_.close();
  context_.reach("sim: a session outlives its holder");
  const auto is_over = [this, ends = context_.now() + life] {
    return context_.now() >= ends || array_.accepts(host_);
  };
  context_.sessions.linger(host_, array_.number(), is_over, [this] { connection_.close(); });
}

Duration ImageWriter::session_life() {
  if (in_flight_ == 0 || connection_.connection() == 0 || array_.accepts(host_)) return 0s;
  const Hostility& hostility = context_.hostility;
  if (hostility.session_life) return *hostility.session_life;
  return context_.random.chance(hostility.lingering) ? context_.random.any_scale(1s, 60s) : 0s;
}

void ImageWriter::sever(DiskNumber disk, Duration delay) {
  if (disk == array_.number()) connection_.sever(delay);
}

}  // namespace tenure::sim
