//! Three images under random changes, failovers and copies, checked against the model.

use std::collections::BTreeMap;

use image::{Export, Image};
use rand::prelude::*;

use crate::model::{Model, Primary, copy};

struct Group {
    primary: Primary,
    backups: [Image; 2],
    /// By index: the index before, and the epoch.
    log: BTreeMap<u64, (u64, Vec<u8>)>,
    states: BTreeMap<u64, Model>,
    /// Taken earlier, and left while their images went on.
    exports: Vec<(Export, u64)>,
    random: StdRng,
}

impl Group {
    fn new(seed: u64) -> Self {
        Self {
            primary: Primary::new(seed),
            backups: [(); 2].map(|()| Image::new().unwrap()),
            log: BTreeMap::new(),
            states: [(0, Model::default())].into(),
            exports: Vec::new(),
            random: StdRng::seed_from_u64(!seed),
        }
    }

    fn step(&mut self) {
        let backup = self.random.random_range(0..2);
        match self.random.random_range(0..100) {
            0..40 => self.cut(),
            40..55 => self.primary.act(),
            55..70 => self
                .primary
                .image
                .settle(self.primary.image.index().saturating_sub(self.random.random_range(0..6))),
            70..80 => self.catch_up(backup),
            80..88 => self.start_export(backup),
            88..97 => self.finish_export(backup),
            _ => self.fail_over(backup),
        }
    }

    fn check(&self, image: &Image) {
        self.states[&image.index()].assert_matches(image);
    }

    fn cut(&mut self) {
        let before = self.primary.image.index();
        let (index, epoch) = self.primary.epoch();
        self.log.insert(index, (before, epoch));
        self.states.insert(index, self.primary.model.clone());
        self.check(&self.primary.image);
    }

    fn catch_up(&mut self, backup: usize) {
        self.backups[backup].roll_back();
        for (&index, (before, epoch)) in self.log.range(..=self.primary.image.settled_index()) {
            if *before == self.backups[backup].index() {
                self.backups[backup].apply(index, epoch).unwrap();
                self.check(&self.backups[backup]);
            }
        }
    }

    fn start_export(&mut self, backup: usize) {
        let source = if self.random.random() { &self.primary.image } else { &self.backups[1 - backup] };
        let most = self.backups[backup].index();
        let since = *[0, most, most, self.random.random_range(0..=most)].choose(&mut self.random).unwrap();
        let export = source.export(since);
        self.exports.push((if self.random.random() { export.compressed() } else { export }, since));
    }

    fn finish_export(&mut self, backup: usize) {
        let Some((mut export, since)) = self.exports.pop() else { return };
        let image = &mut self.backups[backup];
        if since > 0 && !(since..=export.index()).contains(&image.index()) {
            assert!(image.import(&export.next().unwrap()).is_err());
        } else if self.random.random_ratio(1, 3) {
            image.import(&export.next().unwrap()).unwrap();
        } else {
            copy(export, image);
        }
        if !self.backups[backup].is_torn() {
            self.check(&self.backups[backup]);
        }
    }

    fn fail_over(&mut self, backup: usize) {
        self.catch_up(backup);
        let committed = self.primary.image.settled_index();
        self.log.split_off(&(committed + 1));
        self.states.split_off(&(committed + 1));

        let promoted = std::mem::replace(&mut self.backups[backup], Image::new().unwrap());
        let promoted = Primary::take_over(promoted, self.states[&committed].clone(), self.random.random());
        let mut demoted = std::mem::replace(&mut self.primary, promoted).image;
        demoted.roll_back();
        assert_eq!(demoted.index(), committed);
        self.check(&demoted);
        self.backups[backup] = demoted;
    }
}

#[test]
fn every_image_is_always_some_state_of_the_primary() {
    for seed in crate::seeds(40) {
        println!("seed {seed}");
        let mut group = Group::new(seed);
        (0..600).for_each(|_| group.step());
    }
}
