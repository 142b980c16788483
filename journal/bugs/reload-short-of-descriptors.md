# A reload that was short of descriptors ended the node

- **Found by** an independent review: `cannot make an eventfd`, and exit 1, when eight outputs were added.
- **Cause.** Each input and output made a descriptor in its constructor, after the reload had begun to change things.
- **Fix.** A worker that gets no descriptor fails and tries again, as one that gets no thread does. What a new feed needs is taken before
  anything changes, or the reload is refused.
- **Test.** `Reload.AnOutputThatGetsNoDescriptorSaysSoAndStartsOnceItCan`.
