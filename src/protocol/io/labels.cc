#include "protocol/io/labels.h"

namespace tenure {
namespace {

using Done = std::function<void(Result<LabelReading>)>;

void ask_signpost(const ReadSectors& read, Label headers, Done done) {
  read(Layout::kSignpost, [headers, done = std::move(done)](const Result<Buffer>& signpost) {
    done(signpost.map([&](const Buffer& sectors) {
      return LabelReading{with_signpost(headers, *sectors), std::nullopt};
    }));
  });
}

}  // namespace

void read_label(const Disk& disk, const ReadSectors& read, Done done) {
  if (disk.size() < Layout::kHeaders.end())
    return ask_signpost(read, {Label::Kind::kBlank}, std::move(done));
  read(Layout::kHeaders, [read, done = std::move(done)](const Result<Buffer>& headers) {
    if (!headers) return done(tl::make_unexpected(headers.error()));
    const Label label = decode_headers(**headers);
    if (label.kind != Label::Kind::kTenure) return ask_signpost(read, label, done);
    const bool mend = label.state == Label::State::kOpen && has_bad_header(**headers);
    done(LabelReading{label, mend ? std::optional(mend_headers(**headers)) : std::nullopt});
  });
}

}  // namespace tenure
