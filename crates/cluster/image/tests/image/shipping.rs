//! Many pages that are shipped at once, on several threads.

use std::collections::BTreeMap;
use std::io;

use image::{Image, PAGE};
use rand::prelude::*;
use state::ObjectId;

use crate::model::copy;

const HEAP: ObjectId = ObjectId(1);
const PAGES: u64 = 4000;

/// What a process has, by offsets. All else is zeros.
type Live = BTreeMap<u64, [u8; PAGE as usize]>;

#[track_caller]
fn assert_holds(image: &Image, object: ObjectId, live: &Live) {
    for offset in (0..PAGES).map(|page| page * PAGE) {
        let mut page = [0; PAGE as usize];
        image.read(object, offset, &mut page).unwrap();
        assert!(page == *live.get(&offset).unwrap_or(&[0; _]), "{object:?} differs at {offset:#x}");
    }
}

/// Gives the pages that may have been written, and whether each was.
fn scribble(live: &mut Live, random: &mut StdRng) -> (Vec<u64>, Vec<bool>) {
    let suspects = Vec::from_iter((0..PAGES).map(|page| page * PAGE).filter(|_| random.random_ratio(1, 3)));
    let write = |offset: &u64| {
        let has_changed = random.random_ratio(3, 4);
        if has_changed {
            live.entry(*offset).or_insert([0; _])[random.random_range(0..PAGE as usize)] += 1;
        }
        has_changed
    };
    let have_changed = suspects.iter().map(write).collect();
    (suspects, have_changed)
}

fn read(live: &Live, offsets: &[u64], into: &mut [[u8; PAGE as usize]]) -> io::Result<()> {
    offsets.iter().zip(into).for_each(|(offset, page)| *page = *live.get(offset).unwrap_or(&[0; _]));
    Ok(())
}

#[test]
fn pages_shipped_at_once_reach_a_backup_and_leave_clones_and_exports_as_they_were() {
    let (mut image, mut backup, mut live) = (Image::new().unwrap(), Image::new().unwrap(), Live::new());
    let random = &mut StdRng::seed_from_u64(1);
    image.create(HEAP).unwrap();
    for index in 1..6 {
        let (before, export, child) = (live.clone(), image.export(0), ObjectId(100 + index));
        image.clone_object(HEAP, child).unwrap();
        // The kernel has written one of them too.
        image.write(HEAP, 7 * PAGE, &[index as u8]).unwrap();
        live.entry(7 * PAGE).or_insert([0; _])[0] = index as u8;
        for _ in 0..2 {
            let (suspects, have_changed) = scribble(&mut live, random);
            let shipped = image.ship_pages(HEAP, &suspects, |offsets, into| read(&live, offsets, into));
            assert_eq!(shipped.unwrap().unwrap(), have_changed);
        }
        backup.apply(index, &image.cut(index)).unwrap();
        image.settle(index);
        for image in [&mut image, &mut backup] {
            assert_holds(image, HEAP, &live);
            assert_holds(image, child, &before);
        }
        assert_eq!(image.touched_bytes(), backup.touched_bytes());
        if index > 1 {
            let mut exported = Image::new().unwrap();
            copy(export, &mut exported);
            assert_holds(&exported, HEAP, &before);
        }
    }
}

#[test]
fn those_that_were_shipped_before_a_read_failed_can_be_rolled_back() {
    let (mut image, mut live) = (Image::new().unwrap(), Live::new());
    let random = &mut StdRng::seed_from_u64(2);
    image.create(HEAP).unwrap();
    let (suspects, _) = scribble(&mut live, random);
    image.ship_pages(HEAP, &suspects, |offsets, into| read(&live, offsets, into)).unwrap().unwrap();
    image.cut(1);
    image.settle(1);

    let (before, (suspects, _)) = (live.clone(), scribble(&mut live, random));
    let dying = |offsets: &[u64], into: &mut [_]| match offsets[0] < PAGES / 4 * 3 * PAGE {
        true => read(&live, offsets, into),
        false => Err(io::Error::other("it has died")),
    };
    assert!(image.ship_pages(HEAP, &suspects, dying).unwrap().is_err());
    image.roll_back();
    assert_holds(&image, HEAP, &before);
    assert_eq!(image.touched_bytes(), before.len() as u64 * PAGE);
}

#[test]
fn those_that_are_yet_to_be_patched_are_cut_in_their_order_or_rolled_back() {
    let (mut image, mut backup) = (Image::new().unwrap(), Image::new().unwrap());
    let (random, objects) = (&mut StdRng::seed_from_u64(3), [HEAP, ObjectId(2)]);
    let mut lives = [Live::new(), Live::new()];
    objects.iter().for_each(|object| image.create(*object).unwrap());
    for (index, is_lost) in [(1, false), (2, true), (3, false)] {
        let before = lives.clone();
        for (step, which) in [0, 1, 0, 1].into_iter().enumerate() {
            let (suspects, have_changed) = scribble(&mut lives[which], random);
            let (shown, live) = (vec![None; suspects.len()], &lives[which]);
            let shipped =
                image.ship_in_place(objects[which], &suspects, &shown, |at, into| read(live, at, into));
            assert_eq!(shipped.unwrap().unwrap(), have_changed);
            image.create(ObjectId(10 * index + step as u64)).unwrap();
        }
        assert!(image.unpatched_bytes() > 0);
        if is_lost {
            image.roll_back();
            lives = before;
        } else {
            backup.apply(index, &image.cut(index)).unwrap();
            image.settle(index);
        }
        for (object, live) in objects.into_iter().zip(&lives) {
            [&image, &backup].into_iter().for_each(|image| assert_holds(image, object, live));
        }
        assert!(image.objects().eq(backup.objects()));
    }
}
