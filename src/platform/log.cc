#include "platform/log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <csignal>

#include "base/printable.h"

namespace tenure {
namespace {

constexpr size_t kMostQueued = 512;
constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                             spdlog::level::err};

// Keeps signals for the main thread, and survives the SIGPIPE of a log reader that has gone.
void block_signals() {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
}

}  // namespace

struct Log::Writer {
  std::shared_ptr<spdlog::logger> logger;
  // Last, so that it is joined before the logger goes.
  std::shared_ptr<spdlog::details::thread_pool> thread =
      std::make_shared<spdlog::details::thread_pool>(kMostQueued, 1, block_signals);
};

Log::Log(const std::string& program) : writer_(std::make_unique<Writer>()) {
  writer_->logger = std::make_shared<spdlog::async_logger>(
      program, std::make_shared<spdlog::sinks::stderr_sink_st>(), writer_->thread,
      spdlog::async_overflow_policy::overrun_oldest);
  writer_->logger->set_level(spdlog::level::debug);
  writer_->logger->set_pattern("%Y-%m-%d %H:%M:%S.%e %n %l: %v");
}

Log::~Log() = default;

void Log::write(LogLevel level, std::string_view message) {
  writer_->logger->log(kLevels.at(static_cast<size_t>(level)), "{}", printable(message));
}

}  // namespace tenure
