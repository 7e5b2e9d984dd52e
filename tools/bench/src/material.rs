//! The bytes of which streams are made.
//!
//! Most of them are like records: phrases from a small vocabulary, with a few random bytes after each. So a compressor
//! has both matches to find and literals to code, as in real files, which a mix of noise and zeros would spare it. The
//! rest is noise, like media or archives.

use std::sync::LazyLock;

use crate::dice::Dice;

/// Each page is made on its own, so that reading may start anywhere.
const PAGE_BYTES: usize = 4096;
/// A region is all noise, or all records with one vocabulary.
const PAGES_IN_REGION: u64 = 64;
const ONE_REGION_OF_NOISE_IN: u64 = 8;

const PHRASES: usize = 256;
const LONGEST_PHRASE: usize = 40;
const LONGEST_FIELD: usize = 8;
const VOCABULARIES: usize = 256;

type Phrase = [u8; LONGEST_PHRASE];
/// With room for the last record to run over.
type Page = [u8; PAGE_BYTES + LONGEST_PHRASE + LONGEST_FIELD];

static LANGUAGE: LazyLock<Vec<[Phrase; PHRASES]>> = LazyLock::new(|| {
    let mut dice = Dice::new(0);
    let mut letter = || b' ' + dice.below(95).min(dice.below(95)) as u8;
    (0..VOCABULARIES).map(|_| std::array::from_fn(|_| std::array::from_fn(|_| letter()))).collect()
});

/// An endless run of bytes that shares no block with any other.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Material(pub Dice);

impl Material {
    pub fn read(self, mut offset: u64, mut out: &mut [u8]) {
        let mut spare: Page = [0; _];
        while !out.is_empty() {
            let (number, skip) = (offset / PAGE_BYTES as u64, (offset % PAGE_BYTES as u64) as usize);
            let length = out.len().min(PAGE_BYTES - skip);
            match out.first_chunk_mut() {
                // What runs over is overwritten by the next page.
                Some(page) if skip == 0 => self.make_page(number, page),
                _ => {
                    self.make_page(number, &mut spare);
                    out[..length].copy_from_slice(&spare[skip..][..length]);
                }
            }
            offset += length as u64;
            out = &mut out[length..];
        }
    }

    fn make_page(self, number: u64, page: &mut Page) {
        let region = number / PAGES_IN_REGION;
        let mut dice = self.0.fork(region).fork(number);
        // Noise comes in turn rather than by chance, so that even a short run compresses alike under every seed.
        if region % ONE_REGION_OF_NOISE_IN == self.0.fork(u64::MAX).below(ONE_REGION_OF_NOISE_IN) {
            for word in page[..PAGE_BYTES].chunks_exact_mut(8) {
                word.copy_from_slice(&dice.roll().to_le_bytes());
            }
            return;
        }
        let vocabulary = &LANGUAGE[self.0.fork(region).below(VOCABULARIES as u64) as usize];
        let mut at = 0;
        while at < PAGE_BYTES {
            // Whole phrases and fields are copied, and then cut short by what follows: a fixed length copies fastest.
            let roll = dice.roll();
            let phrase = usize::from(roll as u8);
            page[at..][..LONGEST_PHRASE].copy_from_slice(&vocabulary[phrase]);
            at += 9 + phrase % 32;
            page[at..][..LONGEST_FIELD].copy_from_slice(&roll.swap_bytes().to_le_bytes());
            at += 5 + (roll >> 8) as usize % 4;
        }
    }
}
